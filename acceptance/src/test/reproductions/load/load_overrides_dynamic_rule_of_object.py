"""C8, docs/load.md: load maps a field inside an object with "dynamic": false, so writes that were
valid get 400 permanently.

The file has attributes.size 42, 9.5 and "XL", all of which the index accepts. --control sends the
same rows through _bulk.
"""

import json

from clients_support import run_load

from cluster import CONTROL, Cluster, run_reproduction, send_checked, send_request


def main():
    with Cluster(1, memory="1500mb", cores=2) as cluster:
        url = cluster.urls[0]
        send_checked(
            url,
            "PUT",
            "/listings",
            {
                "settings": {"number_of_shards": 1, "number_of_replicas": 0},
                "mappings": {"properties": {"attributes": {"type": "object", "dynamic": False}}},
            },
        )
        send_checked(
            url, "PUT", "/listings/_doc/shirt", {"price": 900, "attributes": {"size": "M"}}
        )
        lines = [
            json.dumps({"price": 100, "attributes": {"size": size}}) + "\n"
            for size in (42, 9.5, "XL")
        ]
        if CONTROL:
            print(
                "bulk errors:",
                send_checked(
                    url,
                    "POST",
                    "/listings/_bulk",
                    "".join('{"index":{}}\n' + line for line in lines).encode(),
                )["errors"],
            )
        else:
            file = cluster.directory / "listings.ndjson"
            file.write_text("".join(lines))
            print(*run_load(cluster, url, file, "listings"))
        status, response = send_request(
            url, "POST", "/listings/_update/shirt", {"doc": {"price": 800}}
        )
        return (
            None
            if status == 200
            else (
                f"a price update of an earlier listing gets {status}: {response['error']['reason']}"
            )
        )


run_reproduction(main)
