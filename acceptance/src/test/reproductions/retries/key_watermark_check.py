"""W3, W6: checks UUIDv7 keys on a sole node across a fast clock, a split and a restart.

FAKETIME_LIBRARY is the path of libfaketime.so.1. --control leaves the clock unchanged.
"""

import time
import uuid

from history_support import FaultCluster

from cluster import CONTROL, run_reproduction, send_checked, send_request


def create_key(age_seconds: float) -> str:
    millis, suffix = int((time.time() - age_seconds) * 1000), uuid.uuid4().hex[13:]
    return str(uuid.UUID(f"{millis:012x}7{suffix}"))


def main() -> str | None:
    problems = []
    with FaultCluster(1, uses_faketime=True, cores=2) as cluster:
        url, node = cluster.urls[0], cluster.nodes[0]

        def check_write(description: str, index: str, key: str, expected: set[int]) -> None:
            path = f"/{index}/_doc/{key}"
            status = send_request(url, "PUT", path, {}, {"Idempotency-Key": key})[0]
            print(description, status)
            if status not in expected:
                problems.append(f"{description} gets {status}")

        def restart_node() -> None:
            cluster.kill(node)
            cluster.restart(node)
            cluster.wait_for_green()

        restart_node()
        send_checked(url, "PUT", "/default", {"settings": {"number_of_replicas": 0}})
        check_write("a key of two days ago", "default", create_key(172_800), {422})
        cluster.set_clock_offset(node, 0 if CONTROL else 86_400)
        time.sleep(2)
        settings = {"idempotency.retention": "10s", "number_of_shards": 1, "number_of_replicas": 0}
        send_checked(url, "PUT", "/listings", {"settings": settings})
        check_write("a key during the error", "listings", create_key(0), {201, 422})
        time.sleep(22)
        cluster.set_clock_offset(node, 0)
        time.sleep(3)
        key = create_key(0)
        check_write("a key after the correction", "listings", key, {201})
        cluster.run_task("/listings/_reshard", {"number_of_shards": 2})
        restart_node()
        check_write("its retry", "listings", key, {201, 422})
        check_write("a key after the restart", "listings", create_key(0), {201})
        check_write("a later key of 30 hours ago", "default", create_key(108_000), {422})
    return "; ".join(problems) or None


if __name__ == "__main__":
    run_reproduction(main)
