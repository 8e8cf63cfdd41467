"""A 504 of PUT /_feed creates nothing, and /_cluster/fences is empty while a setting does not hold
(H13).

Case "consumer": the link to the metadata leader fails during a PUT /_feed with a start time.
Case "settings": the node with the only replica of a shard is cut off during a PUT of
index.idempotency.required. With --control, no link fails.
"""

import time

from leads_support import send_bulk

from cluster import (
    CONTROL,
    Cluster,
    Network,
    find_metadata_leader_index,
    run_reproduction,
    send_checked,
    send_request,
)


def main():
    with Cluster(3, memory="3gb", cores=3) as cluster:
        network, violations = Network(cluster), []
        leader = find_metadata_leader_index(cluster)
        url, other = cluster.urls[leader], (leader + 1) % 3
        send_checked(
            url,
            "PUT",
            "/listings",
            {
                "settings": {"number_of_shards": 3, "number_of_replicas": 0},
                "mappings": {"dynamic": False},
            },
        )
        cluster.wait_for_green()
        start_millis = int(time.time() * 1000)
        lines = [
            line
            for number in range(30)
            for line in ({"index": {"_id": f"L{number}"}}, {"price": number})
        ]
        send_bulk(url, "/listings/_bulk", lines)

        if not CONTROL:
            network.set_links(
                [(leader, other)], Network.BUFFERING, trigger_pattern=b"CreateConsumer"
            )
        status, response = send_request(
            cluster.urls[other],
            "PUT",
            "/_feed/replay",
            {"index": "listings", "start": start_millis},
        )
        if not CONTROL:
            network.set_links([(leader, other)], Network.RESETTING)
            time.sleep(1)
        network.open_links()
        cluster.wait_for_green()
        time.sleep(10)
        if status == 504 and send_request(url, "GET", "/_feed/replay")[0] == 404:
            # A coordinator cannot know whether an unanswered submission arrived.
            body = {"index": "listings", "start": start_millis}
            if (
                "is stored" in response["error"]["reason"]
                or send_request(cluster.urls[other], "PUT", "/_feed/replay", body)[0] != 200
            ):
                violations.append(
                    "consumer: PUT /_feed/replay got 504, and the consumer does not exist although "
                    "the reason says so, or the request was repeated"
                )

        if not CONTROL:
            network.isolate_nodes([other], Network.RESETTING)
        print(
            "PUT _settings:",
            send_request(
                url, "PUT", "/listings/_settings?timeout=5s", {"idempotency.required": True}
            )[0],
        )
        settings = send_checked(url, "GET", "/listings/_settings?flat_settings=true")["listings"][
            "settings"
        ]
        fences = send_checked(url, "GET", "/_cluster/fences")
        saved_count = sum(
            result["status"] < 300
            for result in send_bulk(cluster.urls[other], "/listings/_bulk?timeout=3s", lines)
        )
        if (
            str(settings.get("index.idempotency.required")).lower() == "true"
            and not fences["pending"]
            and saved_count
        ):
            violations.append(
                "settings: idempotency.required is stored and no fence is pending, but "
                f"{saved_count} keyless writes are saved"
            )
        network.open_links()
        return "; ".join(violations) or None


run_reproduction(main)
