"""H11, B2: load sends to the index behind an alias, so the alias's former indices and
is_write_index do not count.

1. 100 keyed writes are saved through an alias, the alias moves, and load replays the same bulk body
through it. 2. load writes through an alias whose only index has is_write_index false.
--control sends both bodies to ALIAS/_bulk instead.
"""

import json

from clients_support import read_feed
from load_support import create_index, run_load

from cluster import CONTROL, Cluster, run_reproduction, send_checked, send_request


def main():
    with Cluster(1, memory="1500mb", cores=2) as cluster:
        url, file = cluster.urls[0], cluster.directory / "outbox.ndjson"
        file.write_text(
            "".join(
                json.dumps({"index": {"_id": f"L{row}", "idempotency_key": f"edit-{row}"}})
                + f'\n{{"price":{row}}}\n'
                for row in range(100)
            )
        )
        for index in ("listings-1", "listings-2", "archive-1"):
            create_index(url, index)
        send_checked(url, "PUT", "/listings-1/_alias/listings")
        send_checked(url, "PUT", "/archive-1/_alias/archive", {"is_write_index": False})
        if send_checked(url, "POST", "/listings/_bulk", file.read_bytes())["errors"]:
            raise RuntimeError("the first bulk failed")
        send_checked(
            url,
            "POST",
            "/_aliases",
            {
                "actions": [
                    {"remove": {"index": "listings-1", "alias": "listings"}},
                    {"add": {"index": "listings-2", "alias": "listings"}},
                ]
            },
        )
        for alias in ("listings", "archive"):
            if CONTROL:
                print(str(send_request(url, "POST", f"/{alias}/_bulk", file.read_bytes()))[:300])
            else:
                run_load(cluster, url, file, alias)
        counts = len(read_feed(url, "listings-2")), len(read_feed(url, "archive-1"))
        summary = (
            f"{counts[0]} keyed writes were applied again; "
            f"{counts[1]} went through an alias without a write index"
        )
        print(summary)
        return summary if any(counts) else None


run_reproduction(main)
