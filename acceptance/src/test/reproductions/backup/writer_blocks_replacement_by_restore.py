"""O4, O6, B2: a client write between the documented deletion and `restore` creates an index that
blocks the restore.

The control sends the write after the restore.
"""

from operations_support import Deployment, call_api, call_checked, run_checked, run_command

from cluster import CONTROL, run_reproduction


def main():
    with Deployment() as deployment:
        url = deployment.form_cluster(1)[0].url
        call_checked(
            url,
            "PUT",
            "/listings-1",
            {"aliases": {"listings": {}}, "settings": {"number_of_replicas": 0}},
        )
        call_checked(url, "PUT", "/_feed/pricing", {"index": "listings"})
        call_checked(url, "PUT", "/listings/_doc/L1", {"price": 100})
        run_checked("backup", deployment.directory / "backup", "--url", url)
        call_checked(url, "DELETE", "/_feed/pricing")
        call_checked(url, "DELETE", "/listings-1")
        edit = ("PUT", "/listings/_doc/L2", {"price": 200}, {"Idempotency-Key": "edit-2"})
        status, response = (404, {}) if CONTROL else call_api(url, *edit)
        exit_code, output = run_command("restore", deployment.directory / "backup", "--url", url)
        if status == 404:
            response = call_checked(url, *edit)
            call_checked(url, "POST", "/_feed/pricing/_resume")
            call_checked(url, "POST", "/_feed/pricing/_resolve?action=replay")
            events = call_checked(url, "POST", "/_feed/pricing/_read", {})["events"]
            if [event["id"] for event in events] != ["L1", "L2"]:
                return "the restored consumer lacks the event of the repeated write"
        if exit_code:
            return (
                f"[{response['_index']}] acknowledged the write; GET /_feed/pricing got "
                f"{call_api(url, 'GET', '/_feed/pricing')[0]}; restore exited with {exit_code}: "
                f"{output.splitlines()[-1]}"
            )


run_reproduction(main)
