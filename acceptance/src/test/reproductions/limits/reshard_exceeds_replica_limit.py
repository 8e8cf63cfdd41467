"""U15 (L1, L3): _reshard accepts more replicas than a node may get at an index's creation.

Three empty indices are resharded to 1,024 shards each, on one node. With --control, they are
created with that number, which the limit of 1,100 replicas refuses.
"""

from limits_support import log_request

from cluster import CONTROL, Cluster, run_reproduction, send_checked

INDEX_COUNT, SHARD_COUNT, MAX_REPLICAS_PER_NODE = 3, 1024, 1100


def main() -> str | None:
    with Cluster(1, memory="2gb", cores=2) as cluster:
        url, accepted_count = cluster.urls[0], 0
        for number in range(INDEX_COUNT):
            body, path = {"number_of_shards": SHARD_COUNT}, f"/listings-{number}"
            if CONTROL:
                status = log_request(url, "PUT", path + "?timeout=5s", {"settings": body})[0]
            else:
                send_checked(url, "PUT", path, {"settings": {"number_of_shards": 1}})
                status = log_request(url, "POST", path + "/_reshard", body)[0]
            accepted_count += SHARD_COUNT if status == 200 else 0
        if accepted_count > MAX_REPLICAS_PER_NODE:
            return (
                f"one node accepted {accepted_count} replicas; the limit is {MAX_REPLICAS_PER_NODE}"
            )
        return None


run_reproduction(main)
