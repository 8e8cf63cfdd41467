"""J35 (L2): mappings have no memory budget, so indices with large ones exhaust a node's heap.

A refusal counts as right. --control creates as many indices with small mappings.
"""

from pathlib import Path

from history_support import try_request

from cluster import CONTROL, Cluster, run_reproduction

META_BYTES = 100 if CONTROL else 900_000


def main():
    with Cluster(1, memory="1500mb", cores=2) as cluster:
        log_path = Path(cluster.nodes[0]["log_file"])
        for number in range(300):
            body = {"mappings": {"_meta": {"notes": "x" * META_BYTES}}}
            status, response = try_request(
                cluster.urls[0], "PUT", f"/listings-{number}", body, timeout=60
            )
            if "OutOfMemoryError" in log_path.read_text():
                return f"the node exited with OutOfMemoryError after {number} indices"
            if status in (400, 413, 429):
                print(f"index {number} is refused: {response}")
                return None
            if status != 200:
                raise RuntimeError(f"the creation of index {number} got {status}: {response}")


run_reproduction(main)
