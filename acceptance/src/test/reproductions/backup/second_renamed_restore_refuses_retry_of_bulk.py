"""operations-113, O5: an index is restored under another name, and that copy under a third. The
retry of a bulk from before both gets a 422 instead of its first answer.

--control omits the second restore.
"""

from operations_support import Deployment, call_api, run_checked

from cluster import CONTROL, run_reproduction


def send_bulk(url, index):
    body = b'{"index":{"_id":"1"}}\n{"price":1}\n'
    response = call_api(url, "POST", f"/{index}/_bulk", body, {"Idempotency-Key": "bulk-1"})[1]
    return response["items"][0]["index"]["status"]


def main():
    with Deployment() as deployment:
        (node,) = deployment.form_cluster(1)
        url, name = node.url, "listings-1"
        first_status = send_bulk(url, name)
        for new_name in ("listings-2",) if CONTROL else ("listings-2", "listings-3"):
            directory = deployment.directory / f"backup-of-{name}"
            run_checked("backup", directory, "--url", url)
            run_checked("restore", directory, "--url", url, "--index", name, "--as", new_name)
            name = new_name
        status = send_bulk(url, name)
        return (
            None if status == first_status else f"the retry got {status} instead of {first_status}"
        )


run_reproduction(main)
