"""F1, O6: a restored consumer has `"start": "now"`, so its application's usual `PUT` gets 409.

The control creates the consumer without `start`.
"""

from operations_support import Deployment, call_api, call_checked, run_checked

from cluster import CONTROL, run_reproduction

RUNS_IN_CI = True


def main():
    configuration = {"index": "listings"} if CONTROL else {"index": "listings", "start": "earliest"}
    with Deployment() as deployment:
        url = deployment.form_cluster(1)[0].url
        call_checked(url, "PUT", "/listings/_doc/L1", {"price": 1})
        for _ in range(2):
            call_checked(url, "PUT", "/_feed/pricing", configuration)
        run_checked("backup", deployment.directory / "backup", "--url", url)
        url = deployment.form_cluster(1, first_slot=10, directory_prefix="target-")[0].url
        run_checked("restore", deployment.directory / "backup", "--url", url)
        status, response = call_api(url, "PUT", "/_feed/pricing", configuration)
        if status != 200:
            return (
                f"the original PUT of the consumer gets {status} after the restore: "
                f"{response['error']['reason']}"
            )


run_reproduction(main)
