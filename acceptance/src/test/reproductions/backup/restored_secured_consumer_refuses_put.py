"""F1, O6: the usual `PUT /_feed` of a restored consumer gets 409 if its sink has credentials.

docs/backup.md#what-a-restore-changes says that it succeeds. --control has no credentials.
"""

from operations_support import Deployment, call_api, call_checked, run_checked

from cluster import BASE_PORT, CONTROL, run_reproduction


def main() -> str | None:
    with Deployment() as deployment:
        url, backup_directory = deployment.form_cluster(1)[0].url, deployment.directory / "backup"
        sink = {"type": "queue", "url": f"https://127.0.0.1:{BASE_PORT + 5}", "topic": "pricing"}
        body = {"index": "listings", "sink": sink if CONTROL else {**sink, "api_key": "cdl_test"}}
        call_checked(url, "PUT", "/listings", {})
        call_checked(url, "PUT", "/_feed/pricing", body)
        run_checked("backup", backup_directory, "--url", url)
        call_checked(url, "DELETE", "/_feed/pricing")
        call_checked(url, "DELETE", "/listings")
        run_checked("restore", backup_directory, "--url", url)
        status, response = call_api(url, "PUT", "/_feed/pricing", body)
        if status != 200:
            return f"the usual PUT gets {status}: {response['error']['reason']}"
    return None


run_reproduction(main)
