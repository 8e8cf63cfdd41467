"""operations-113, O5: after `restore --as`, the items of a bulk that is retried under the new name
get a 422 instead of their first answers. --control restores the index under its own name.
"""

from operations_support import Deployment, call_api, call_checked, run_checked

from cluster import CONTROL, run_reproduction

RESTORED_NAME = "listings" if CONTROL else "listings-2"


def send_bulk(url, index):
    body = b'{"index":{"_id":"1"}}\n{"price":1}\n{"index":{"_id":"2"}}\n{"price":2}\n'
    _, response = call_api(url, "POST", f"/{index}/_bulk", body, {"Idempotency-Key": "bulk-1"})
    return [item["index"]["status"] for item in response["items"]]


def main():
    with Deployment() as deployment:
        (node,) = deployment.form_cluster(1)
        call_checked(node.url, "PUT", "/listings", {})
        first_statuses = send_bulk(node.url, "listings")
        directory = deployment.directory / "backup"
        run_checked("backup", directory, "--url", node.url)
        call_checked(node.url, "DELETE", "/listings")
        options = () if CONTROL else ("--as", RESTORED_NAME)
        run_checked("restore", directory, "--url", node.url, *options)
        statuses = send_bulk(node.url, RESTORED_NAME)
        if statuses != first_statuses:
            return f"the retry got {statuses} instead of {first_statuses}"
        return None


run_reproduction(main)
