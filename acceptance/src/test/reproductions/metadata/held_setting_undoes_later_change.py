"""metadata-1 (H12, H8, docs/fences.md#delayed-requests): a PUT _settings that is held up for over 5
s undoes a later acknowledged change, and expiry deletes live documents.

No node is paused: the coordinator's links delay their bytes. The client's timeout is 10 s.
--control leaves out the first request.
"""

import time

from cluster import CONTROL, Cluster, Network, run_reproduction, send_checked, send_request


def main():
    with Cluster(3, memory="3gb", cores=3) as cluster:
        network = Network(cluster)
        rows = send_checked(cluster.urls[0], "GET", "/_cat/nodes?format=json")
        leader_index = next(int(row["name"][1:]) for row in rows if row["cluster_manager"] == "*")
        coordinator_index, url = (leader_index + 1) % 3, cluster.urls[leader_index]
        send_checked(
            url,
            "PUT",
            "/listings",
            {
                "settings": {
                    "number_of_shards": 1,
                    "expiry.field": "listed_at",
                    "expiry.after": "365d",
                },
                "mappings": {"properties": {"listed_at": {"type": "date"}}},
            },
        )
        cluster.wait_for_green()
        start_seconds = time.monotonic()
        network.isolate_nodes([coordinator_index], Network.BUFFERING)
        if not CONTROL:
            try:
                print(
                    send_request(
                        cluster.urls[coordinator_index],
                        "PUT",
                        "/listings/_settings",
                        {"expiry.after": "1d"},
                        timeout=10,
                    )
                )
            except TimeoutError:
                print("the client closed its connection after 10 s")
        for value in ("1d", "365d"):
            if not send_checked(url, "PUT", "/listings/_settings", {"expiry.after": value})[
                "acknowledged"
            ]:
                raise RuntimeError(f"expiry.after {value} is not acknowledged")
        for number in range(20):
            send_checked(
                url,
                "PUT",
                f"/listings/_doc/{number}",
                {"listed_at": int(time.time() - 7 * 86400) * 1000},
            )
        network.open_links()
        partition_seconds = time.monotonic() - start_seconds
        time.sleep(14)
        settings = send_checked(url, "GET", "/listings/_settings?flat_settings=true")["listings"][
            "settings"
        ]
        missing_count = sum(
            send_request(url, "GET", f"/listings/_doc/{number}")[0] == 404 for number in range(20)
        )
        if missing_count or settings["index.expiry.after"] != "365d":
            return (
                f"after a partition of {partition_seconds:.0f} s, index.expiry.after is "
                f"{settings['index.expiry.after']}, and {missing_count} of 20 live documents are "
                "deleted"
            )


run_reproduction(main)
