"""W3, W4, W6, W12, H11, S11 and B2 over 30 hours of one node's time, which runs 250 times as fast.

That reaches the default key retention, the retirement of outcome partitions, the tombstone sweep
and the scheduled repair, beside splits, an alias switch and a point in time. Needs a C compiler.
--control omits the splits and the switch.
"""

import collections
import random
import subprocess
import time

from clients_support import SUPPORT_DIRECTORY
from history_support import FaultCluster, create_uuid7, try_request

from cluster import CONTROL, run_reproduction

CLOCK_RATE = 250
DURATION_HOURS = 30


def main() -> str | None:
    with FaultCluster(1, memory="3gb", cores=4) as cluster:
        node, url, rng = cluster.nodes[0], cluster.urls[0], random.Random(1)
        cluster.kill(node)
        node["command"][node["command"].index("--heartbeat-interval") + 1] = "1s"
        library = cluster.directory / "fast_clock_shim.so"
        shim_source = SUPPORT_DIRECTORY / "fast_clock_shim.c"
        options = ["-shared", "-fPIC", f"-DCLOCK_RATE={CLOCK_RATE}"]
        subprocess.run(["cc", *options, "-o", library, shim_source, "-ldl"], check=True)
        node["command"] = ["env", f"LD_PRELOAD={library}", *node["command"]]
        cluster.restart(node)
        cluster.wait_for_green()
        counts, violations = collections.Counter(), []

        def send(method: str, path: str, body=None, key: str | None = None) -> tuple[int, dict]:
            deadline, headers = time.monotonic() + 30, {"Idempotency-Key": key} if key else None
            while time.monotonic() < deadline:
                status, response = try_request(url, method, path, body, headers)
                if 200 <= status < 500 and status not in (408, 429):
                    return status, response
                time.sleep(0.01)
            raise TimeoutError(f"{method} {path}: {status} {response}")

        def check(promise: str, actual, expected) -> None:
            counts[promise] += 1
            if actual != expected:
                violations.append(
                    f"{promise} at {hours:.1f} h: {actual}, expected {expected}"[:600]
                )

        send("PUT", "/listings-1", {"aliases": {"listings": {}}})
        send("PUT", "/listings-2", {"settings": {"refresh_interval": "-1"}})
        cursors = dict.fromkeys(["listings-1", "listings-2"])
        for index in cursors:
            send("PUT", f"/_feed/{index}", {"index": index})
            send("PUT", f"/{index}/_mapping", {"properties": {"number": {"type": "long"}}})
        switch = [
            {"remove": {"index": "listings-1", "alias": "listings"}},
            {"add": {"index": "listings-2", "alias": "listings"}},
        ]
        steps = [(3, "/_aliases", {"actions": switch})] + [
            (hour, f"/{index}/_reshard", {"number_of_shards": count})
            for hour, count in ((7, 2), (25, 4))
            for index in cursors
        ]
        start_seconds, hours, next_hour = time.time(), 0.0, 0
        requests, sources, saved_ids, delivered_ids, pit = [], {}, [], [], None
        while hours < DURATION_HOURS and len(violations) < 5:
            number, document_id = len(requests), rng.randrange(300)
            key = create_uuid7(start_seconds + hours * 3600) if number % 2 else f"key-{number}"
            body = {"number": number} if rng.random() < 0.8 else None
            request = "PUT" if body else "DELETE", f"/listings/_doc/{document_id}?timeout=5m", body
            answer = send(*request, key)
            requests.append((hours, request, key, answer))
            sources[answer[1]["_index"], document_id] = body
            saved_ids += [answer[1]["_event_id"]] if answer[0] < 300 else []
            if number == 0:
                path = "/listings-1/_doc/external?version=9&version_type=external"
                saved_ids.append(send("DELETE", path, key="delete")[1]["_event_id"])
            elif hours - requests[1][0] < 23:
                path = "/listings-1/_doc/external?version=8&version_type=external"
                check("W12", send("PUT", path, {}, key)[0], 409)
            sent_hours, request, key, answer = rng.choice(requests)
            if hours - sent_hours < 23.9:
                check("W3 W4 H11", send(*request, key), answer)
            elif not key.startswith("key-"):
                retry = send(*request, key)
                check("W6", answer if retry[0] == 422 else retry, answer)
                counts["expired keys"] += retry[0] == 422
            (index, document_id), source = rng.choice(list(sources.items()))
            check("S1", send("GET", f"/{index}/_doc/{document_id}")[1].get("_source"), source)
            for index, cursor in cursors.items():
                page = send("POST", f"/_feed/{index}/_read", {"cursor": cursor})[1]
                cursors[index] = page["cursor"]
                for event in page["events"]:
                    delivered_ids.append(event["event_id"])
                    hours = max(hours, (event["timestamp"] / 1000 - start_seconds) / 3600)
            if hours >= next_hour:
                next_hour = hours + 1
                print(f"{hours:.1f} h", dict(counts), flush=True)
                if hours > 10 and not pit:
                    path = "/listings/_search/point_in_time?keep_alive=23h"
                    search = {"pit": {"id": send("POST", path)[1]["pit_id"]}, "size": 300}
                    pit = search, send("POST", "/_search", search)[1]["hits"]
                elif pit:
                    check("S11", send("POST", "/_search", pit[0])[1].get("hits"), pit[1])
            if steps and hours > steps[0][0] and not CONTROL:
                send("POST", *steps.pop(0)[1:])
        for index, cursor in cursors.items():
            page = {"cursor": cursor}
            while not page.get("caught_up"):
                page = send("POST", f"/_feed/{index}/_read", {"cursor": page["cursor"]})[1]
                delivered_ids += [event["event_id"] for event in page["events"]]
        check("B2", sorted(delivered_ids), sorted(saved_ids))
        tasks = send("GET", "/_tasks")[1]["tasks"]
        print(dict(counts), [(task["task"]["action"], task["progress"]) for task in tasks])
        return "; ".join(violations) or None


if __name__ == "__main__":
    run_reproduction(main)
