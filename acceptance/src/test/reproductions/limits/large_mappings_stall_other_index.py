"""J35 (L6): changes of mappings with the maximum number of fields stall another index's writes.

Replication threads, which all indices share, parse each new definition. The script changes the
mappings by requests, by single writes and by one bulk. --control starts without the fields.
"""

import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from limits_support import encode_bulk, try_request

from cluster import CONTROL, Cluster, run_reproduction, send_checked

TEXT_FIELD = {"type": "text", "fields": {"keyword": {"type": "keyword", "ignore_above": 256}}}
TEXT_FIELD_COUNT, CHANGE_COUNT, BULK_SIZE, MAX_LATENCY_SECONDS = 4_800, 20, 100, 1


def measure_writes(url: str, name: str, action: Callable[[], object]) -> float:
    """Returns the highest latency of the writes to another index during action."""
    latencies, action_start = [], time.monotonic()
    with ThreadPoolExecutor(1) as pool:
        future = pool.submit(action)
        while not future.done():
            start = time.monotonic()
            send_checked(url, "PUT", f"/orders/_doc/{len(latencies)}", {"count": 1})
            latencies.append(time.monotonic() - start)
            time.sleep(0.02)
    latencies.sort()
    print(
        f"{name} ({time.monotonic() - action_start:.1f} s, result {future.result()}):",
        f"median {latencies[len(latencies) // 2]:.3f} s, maximum {latencies[-1]:.3f} s",
    )
    return latencies[-1]


def main() -> str | None:
    fields = {f"text_{number}": TEXT_FIELD for number in range(0 if CONTROL else TEXT_FIELD_COUNT)}
    with Cluster(3, memory="3gb", cores=2) as cluster:
        url = cluster.urls[0]
        settings = {"number_of_shards": 6, "mapping.total_fields.limit": 10_000}
        definition = {"settings": settings, "mappings": {"properties": fields}}
        send_checked(url, "PUT", "/listings", definition)
        send_checked(url, "PUT", "/orders", {"settings": {"number_of_shards": 6}})
        for number in range(200):
            send_checked(url, "PUT", f"/orders/_doc/{number}", {"count": 1})
        cluster.wait_for_green()

        def put_mappings() -> None:
            for number in range(CHANGE_COUNT):
                update = {"properties": {f"mapped_{number}": {"type": "long"}}}
                send_checked(url, "PUT", "/listings/_mapping", update)

        def write_documents() -> None:
            for number in range(CHANGE_COUNT):
                send_checked(url, "PUT", f"/listings/_doc/{number}", {f"single_{number}": 1})

        def write_bulk() -> str:
            body = encode_bulk((number, {f"bulk_{number}": 1}) for number in range(BULK_SIZE))
            status, response = try_request(url, "POST", "/listings/_bulk", body)
            return f"{status}, errors: {response.get('errors') if status == 200 else response}"

        measure_writes(url, "idle", lambda: time.sleep(3))
        latency = max(
            measure_writes(url, action.__name__, action)
            for action in (put_mappings, write_documents, write_bulk)
        )
    if latency > MAX_LATENCY_SECONDS:
        return f"a write to the other index took {latency:.1f} s"
    return None


run_reproduction(main)
