"""C8: load rejects valid rows from the middle of one document's updates, applies the later ones,
and never resends them.

A bulk file has a document of 20 KB, and then 9,000 updates, of which every tenth is to that
document.
--control uses --bulk-size 100.
"""

import json

from clients_support import run_load

from cluster import CONTROL, Cluster, run_reproduction, send_checked


def main():
    with Cluster(1, memory="1500mb", cores=2) as cluster:
        url = cluster.urls[0]
        send_checked(
            url, "PUT", "/listings", {"settings": {"number_of_shards": 1, "number_of_replicas": 0}}
        )
        lines = [{"index": {"_id": "auction"}}, {"description": "lamp " * 4000}]
        for row in range(9000):
            lines += [
                {"update": {"_id": f"L{row}" if row % 10 else "auction"}},
                {"doc": {"bid": row}, "doc_as_upsert": True},
            ]
        file = cluster.directory / "bids.ndjson"
        file.write_text("".join(json.dumps(line) + "\n" for line in lines))
        for _ in range(2):
            exit_code, output = run_load(
                cluster, url, file, "listings", *(["--bulk-size", "100"] if CONTROL else [])
            )
        document = send_checked(url, "GET", "/listings/_doc/auction")
        summary = (
            f"exit code {exit_code}; {document['_version']} of 901 writes applied, "
            f"last bid {document['_source']['bid']}; {output.splitlines()[-1]}"
        )
        print(summary)
        return summary if document["_version"] != 901 else None


run_reproduction(main)
