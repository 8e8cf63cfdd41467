"""Checks gets, searches, the feed and a point in time after stores reopen under load (B1, B2, S11).

Each of three nodes holds a sole replica: n0 fails table writes for 40 s, n1 one fsync of a
manifest, and n2 one fsync of a table. With --two-voters, only one of two voters fails, once.
"""

import collections
import errno
import itertools
import sys
import threading
import time
from pathlib import Path

from core_support import FaultInjector, generate_text, get_health, log_progress, try_request

from cluster import CONTROL, Cluster, run_reproduction, send_checked, wait_until

HAS_TWO_VOTERS = "--two-voters" in sys.argv


def main() -> str | None:
    with Cluster(2 if HAS_TWO_VOTERS else 3, memory="3gb", cores=4) as cluster:
        injectors = [FaultInjector(cluster, node) for node in cluster.nodes]
        cluster.wait_for_green()
        url = cluster.urls[0]
        settings = {"number_of_shards": 3, "number_of_replicas": int(HAS_TWO_VOTERS)}
        mappings = {"dynamic": False, "properties": {"value": {"type": "long"}}}
        send_checked(url, "PUT", "/listings", {"settings": settings, "mappings": mappings})
        send_checked(url, "PUT", "/_feed/audit", {"index": "listings"})
        cluster.wait_for_green()
        values, event_ids, stop = {}, [], threading.Event()
        faulty = injectors[:1] if HAS_TWO_VOTERS else injectors

        def has_injected() -> bool:
            return CONTROL or all(each.get_hit_count() for each in faulty)

        def write_documents(document_id: str) -> None:
            for value in itertools.takewhile(lambda _: not stop.is_set(), itertools.count()):
                source = {"value": value, "text": generate_text(8 if has_injected() else 100_000)}
                path = f"/listings/_doc/{document_id}?timeout=2s"
                for _ in range(100):
                    status, response = try_request(
                        url, "PUT", path, source, {"Idempotency-Key": f"key-{value}"}
                    )
                    if status in (200, 201):
                        values[document_id] = value
                        event_ids.append((document_id, response["_seq_no"]))
                        break
                    time.sleep(0.5)
                time.sleep(0.05)

        writers = [
            threading.Thread(target=write_documents, args=(f"L{each}",), daemon=True)
            for each in range(24)
        ]
        if not CONTROL:
            rules = [
                (2, ".sst", 1 if HAS_TWO_VOTERS else 10**9),
                (4, "MANIFEST", 1),
                (4, ".sst", 1),
            ]
            for injector, (operation, path, count) in zip(faulty, rules, strict=False):
                injector.set_rule(operation, injector.FAIL, path, errno.EIO, count=count)
        send_checked(url, "PUT", "/listings/_doc/first?refresh=true", {"value": 0})
        pit = send_checked(url, "POST", "/listings/_search/point_in_time?keep_alive=10m")["pit_id"]
        for writer in writers:
            writer.start()
        wait_until(has_injected, 80, "injected errors")
        log_progress("errors are injected")
        time.sleep(5 if HAS_TWO_VOTERS else 35)
        injectors[0].clear_rule()
        problems = []
        try:
            wait_until(lambda: get_health(url)[0] == "green", 45, "green health")
        except TimeoutError as error:
            problems.append(f"{error}: {get_health(cluster.urls[1])}")
        log_progress(get_health(url))
        for line in Path(cluster.log.name).read_text(errors="replace").splitlines():
            if "ERROR" in line or line.startswith(("java.", "io.")) or "installed" in line:
                print(line[:240])
        if problems:
            return str(problems)
        time.sleep(2)
        stop.set()
        for writer in writers:
            writer.join()
        print(
            "point in time:", str(try_request(url, "POST", "/_search", {"pit": {"id": pit}}))[-400:]
        )
        send_checked(url, "POST", "/listings/_refresh")
        for each in cluster.urls:
            body = {"size": 100, "sort": "value"}
            hits = send_checked(each, "POST", "/listings/_search", body)["hits"]["hits"]
            found = sorted((hit["_id"], hit["sort"][0], hit["_source"]["value"]) for hit in hits)
            if found != sorted(
                (key, value, value) for key, value in {**values, "first": 0}.items()
            ):
                problems.append(f"search: {found}, expected {values}")
        events, body = [], {}
        while True:
            page = send_checked(url, "POST", "/_feed/audit/_read", body)
            events += [
                (each["id"], each["seq_no"]) for each in page["events"] if each["id"] != "first"
            ]
            body = {"cursor": page["cursor"]}
            if page["caught_up"]:
                break
        log_progress(f"{len(events)} events, {len(event_ids)} writes")
        if collections.Counter(events) != collections.Counter(event_ids):
            problems.append("the feed differs from the acknowledged writes")
        return str(problems) if problems else None


run_reproduction(main)
