"""core-32 (W14; remainder of core-23): under a steady stream of new dynamic fields, some nodes lose
every change of the mappings, and their writes time out on a healthy cluster.

--control sends the same writes to one shard, so that only one node proposes.
"""

import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from cluster import CONTROL, Cluster, run_reproduction, send_checked, send_request

FIELD_COUNT, WRITES_PER_SECOND = 990, 70


def write_field(url: str, number: int) -> tuple[int, float]:
    """Returns the status and the latency in seconds."""
    start = time.monotonic()
    status = send_request(url, "PUT", f"/listings/_doc/{number}", {f"attribute_{number}": 1})[0]
    return status, time.monotonic() - start


def stream_fields(url: str) -> str | None:
    with ThreadPoolExecutor(FIELD_COUNT) as pool:
        futures = []
        settings = {"number_of_shards": 1 if CONTROL else 8}
        send_checked(url, "PUT", "/listings", {"settings": settings})
        for number in range(300):
            send_checked(url, "PUT", f"/listings/_doc/warm-up-{number}", {"price": 1})
        for number in range(FIELD_COUNT):
            futures.append(pool.submit(write_field, url, number))
            time.sleep(1 / WRITES_PER_SECOND)
        results = [future.result() for future in futures]
    latencies = sorted(latency for _, latency in results)
    print(f"latency: p10 {latencies[FIELD_COUNT // 10]:.2f} s, maximum {latencies[-1]:.2f} s")
    failures = Counter(status for status, _ in results if status != 201)
    if failures:
        return f"{failures.total()} of {FIELD_COUNT} writes failed, by status: {dict(failures)}"
    return None


def main() -> str | None:
    with Cluster(3) as cluster:
        return stream_fields(cluster.urls[0])


if __name__ == "__main__":
    run_reproduction(main)
