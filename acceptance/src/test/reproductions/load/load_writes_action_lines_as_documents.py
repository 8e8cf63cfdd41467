"""C8: a bulk file whose first action line is damaged is loaded as documents, action lines included.

Expected: the first item is rejected and the others are loaded, or the load stops before any write.
--control damages the second action line instead.
"""

import json

from clients_support import read_feed, run_load

from cluster import CONTROL, Cluster, run_reproduction, send_checked

RUNS_IN_CI = True


def main():
    with Cluster(1, memory="1500mb", cores=2) as cluster:
        url, file = cluster.urls[0], cluster.directory / "listings.ndjson"
        send_checked(url, "PUT", "/listings", {"settings": {"number_of_replicas": 0}})
        send_checked(url, "PUT", "/_feed/audit", {"index": "listings"})
        lines = [
            json.dumps(line)
            for i in range(100)
            for line in ({"index": {"_id": f"L{i}"}}, {"title": "lamp", "price": i})
        ]
        damaged_index = 2 if CONTROL else 0
        lines[damaged_index] = lines[damaged_index][:-1]
        file.write_text("\n".join(lines) + "\n")
        exit_code, output = run_load(cluster, url, file, "listings")
        print(output)
        if events := [event for event in read_feed(url, "audit") if "index" in event["after"]]:
            return (
                f"exit code {exit_code}; {len(events)} action lines became documents and events, "
                f"such as {events[0]['after']}"
            )


run_reproduction(main)
