"""An alias switch, a _pause and a PUT _sink that got a 504 undo later, acknowledged changes (H12,
H13, F10, B2).

The links of one node delay their bytes, as TCP does in a partition. Each change through that node
gets a 504. The operator repeats it through another node (200), and later reverts it there (200).
The links then recover. PUT _settings goes through the same sequence, but gets a 503 and holds. With
--control, the first requests are left out.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from cluster import (
    CONTROL,
    Cluster,
    Network,
    find_metadata_leader_index,
    run_reproduction,
    send_checked,
    send_request,
)


def create_switch(source, target):
    return {
        "actions": [
            {"remove": {"index": source, "alias": "listings"}},
            {"add": {"index": target, "alias": "listings"}},
        ]
    }


def main():
    with Cluster(3, memory="3gb", cores=3) as cluster:
        network = Network(cluster)

        def create_sink(topic):
            return {"type": "queue", "url": cluster.queue["url"], "topic": topic}

        def count_events(topic):
            return len(
                send_request(cluster.queue["url"], "GET", f"/topics/{topic}/events")[1].get(
                    "events", []
                )
            )

        definition = {
            "settings": {"number_of_shards": 1},
            "mappings": {"dynamic": False, "properties": {"listed_at": {"type": "date"}}},
        }
        url = cluster.urls[0]
        send_checked(url, "PUT", "/listings-1", {**definition, "aliases": {"listings": {}}})
        send_checked(url, "PUT", "/listings-2", definition)
        send_checked(url, "PUT", "/orders", definition)
        send_checked(
            url, "PUT", "/orders/_settings", {"expiry.field": "listed_at", "expiry.after": "365d"}
        )
        send_checked(url, "PUT", "/_feed/fraud", {"index": "orders"})
        send_checked(
            url, "PUT", "/_feed/pricing", {"index": "orders", "sink": create_sink("primary")}
        )
        cluster.wait_for_green()
        metadata_leader = find_metadata_leader_index(cluster)
        coordinator, url = (metadata_leader + 1) % 3, cluster.urls[metadata_leader]

        changes = [
            ("POST", "/_aliases", create_switch("listings-1", "listings-2")),
            ("POST", "/_feed/fraud/_pause", None),
            ("PUT", "/_feed/pricing/_sink", create_sink("standby")),
            ("PUT", "/orders/_settings", {"expiry.after": "1d"}),
        ]
        reverts = [
            ("POST", "/_aliases", create_switch("listings-2", "listings-1")),
            ("POST", "/_feed/fraud/_resume", None),
            ("PUT", "/_feed/pricing/_sink", create_sink("primary")),
            ("PUT", "/orders/_settings", {"expiry.after": "365d"}),
        ]
        start_seconds = time.monotonic()
        network.isolate_nodes([coordinator], Network.BUFFERING)
        if not CONTROL:
            with ThreadPoolExecutor(len(changes)) as threads:
                print(
                    "first requests:",
                    list(
                        threads.map(
                            lambda change: send_request(
                                cluster.urls[coordinator],
                                change[0],
                                change[1] + "?timeout=8s",
                                change[2],
                            )[0],
                            changes,
                        )
                    ),
                )
        for method, path, body in changes + reverts:
            if send_checked(url, method, path + "?timeout=30s", body).get("acknowledged") is False:
                raise RuntimeError(f"{method} {path} is not acknowledged")
        print("fences:", send_checked(url, "GET", "/_cluster/fences"))
        send_checked(url, "PUT", "/listings/_doc/L1", {"price": 1500})
        network.open_links()
        partition_seconds = time.monotonic() - start_seconds
        time.sleep(5)
        for number in range(20):
            send_checked(url, "PUT", f"/orders/_doc/{number}", {"total": 1500})
        time.sleep(5)

        violations = []
        status, document = send_request(url, "GET", "/listings/_doc/L1")
        if status != 200:
            violations.append(
                f"the alias is at {document.get('_index')}, so the get of a saved write has "
                f"status {status}"
            )
        if send_checked(url, "GET", "/_feed/fraud")["state"] == "paused":
            violations.append("the resumed consumer is paused")
        if count_events("primary") != 20:
            violations.append(
                f"the acknowledged sink has {count_events('primary')} of 20 events, and the "
                f"former one {count_events('standby')}"
            )
        settings = send_checked(url, "GET", "/orders/_settings?flat_settings=true")["orders"][
            "settings"
        ]
        if settings["index.expiry.after"] != "365d":
            violations.append(f"index.expiry.after is {settings['index.expiry.after']}")
        if violations:
            return f"after a partition of {partition_seconds:.0f} s, {'; '.join(violations)}"


run_reproduction(main)
