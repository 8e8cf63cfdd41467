"""After a start from old disks, a pull cursor that was beyond the log is accepted again, and skips
saved writes (B2, B5, F7, F8).

The data directories of all nodes are copied while the cluster is stopped, and put back later. A
push consumer is refused for good in this situation (docs/feed.md, "A refused sink"). With
--control, the directories are not put back.
"""

import shutil

from feed_support import write_documents

from cluster import CONTROL, Cluster, run_reproduction, send_checked, send_request, wait_until


def main():
    with Cluster(3, memory="3gb", cores=3) as cluster:
        url = cluster.urls[0]

        def restart_nodes(change_directory):
            for node in cluster.nodes:
                cluster.kill(node)
            for node in cluster.nodes:
                change_directory(node["data_directory"], node["data_directory"] + "-copy")
                cluster.restart(node)
            cluster.wait_for_green()

        def restore_directory(directory, copy):
            if not CONTROL:
                shutil.rmtree(directory)
                shutil.move(copy, directory)

        def write_listings(prefix, count):
            document_ids = [f"{prefix}-{number}" for number in range(count)]
            write_documents(url, "listings", document_ids, {"price": 1500})
            return document_ids

        send_checked(url, "PUT", "/listings", {"settings": {"number_of_shards": 2}})
        send_checked(url, "PUT", "/_feed/pricing", {"index": "listings"})
        send_checked(
            url,
            "PUT",
            "/_feed/audit",
            {
                "index": "listings",
                "sink": {"type": "queue", "url": cluster.queue["url"], "topic": "audit"},
            },
        )
        write_listings("copied", 100)
        restart_nodes(shutil.copytree)
        write_listings("lost", 100)
        cursor = send_checked(url, "POST", "/_feed/pricing/_read", {})["cursor"]
        wait_until(
            lambda: send_checked(url, "GET", "/_feed/audit")["lag_events"] == 0, 30, "delivery"
        )
        restart_nodes(restore_directory)

        print(
            "read before new writes:",
            send_request(url, "POST", "/_feed/pricing/_read", {"cursor": cursor})[0],
        )
        saved_ids = write_listings("new", 200)
        status, page = send_request(url, "POST", "/_feed/pricing/_read", {"cursor": cursor})
        print(
            "read after new writes:",
            status,
            "- push consumer:",
            send_checked(url, "GET", "/_feed/audit")["state"],
        )
        if status == 400 and not CONTROL:
            return None
        if missing_ids := set(saved_ids) - {event["id"] for event in page["events"]}:
            send_checked(url, "POST", "/_feed/pricing/_commit", {"cursor": page["cursor"]})
            consumer = send_checked(url, "GET", "/_feed/pricing")
            return (
                f"the read skipped {len(missing_ids)} of 200 writes that were saved after the "
                "start, with caught_up="
                f"{page['caught_up']}; after the commit: state={consumer['state']}, "
                f"lag_events={consumer['lag_events']}"
            )


run_reproduction(main)
