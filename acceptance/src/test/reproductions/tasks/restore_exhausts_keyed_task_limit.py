"""W21: after an index with 2,500 keyed by-query tasks is deleted and restored, every new keyed
by-query request of the cluster gets 429, because the restored tasks count beside their originals.

--control leaves out the restore.
"""

from concurrent.futures import ThreadPoolExecutor

from by_query_support import create_index
from operations_support import call_api, call_checked, run_checked

from cluster import CONTROL, Cluster, run_reproduction

TASK_COUNT = 2500


def main():
    with Cluster(1, memory="2gb", cores=4) as cluster:
        url = cluster.urls[0]
        create_index(url, "listings", settings={"number_of_shards": 1})
        call_checked(url, "PUT", "/listings/_doc/L1", {"seller": -1})

        def delete_seller(seller):
            body = {"query": {"term": {"seller": seller}}}
            headers = {"Idempotency-Key": f"ban-{seller}"}
            return call_api(url, "POST", "/listings/_delete_by_query", body, headers)

        with ThreadPoolExecutor(16) as pool:
            statuses = {status for status, _ in pool.map(delete_seller, range(TASK_COUNT))}
        if statuses != {200}:
            raise RuntimeError(f"the first requests got {statuses}")
        run_checked("backup", cluster.directory / "backup", "--url", url)
        if not CONTROL:
            call_checked(url, "DELETE", "/listings")
            run_checked("restore", cluster.directory / "backup", "--url", url)
        status, response = delete_seller(TASK_COUNT)
        return (
            None if status == 200 else f"a new request got {status} {response['error']['reason']}"
        )


run_reproduction(main)
