"""W9, S4: after an empty document line, _bulk stores the next action line as the document.

The listing is overwritten with that line, the next item is not applied and has no result, and the
response has "errors": false. OpenSearch 3.5 fails the empty item, and applies the next one.
--control sends the document line `null` instead of an empty one.
"""

from clients_support import read_feed

from cluster import CONTROL, Cluster, run_reproduction, send_checked, send_request

RUNS_IN_CI = True
SOURCE = {"title": "Desk lamp", "price": 1800}


def main() -> str | None:
    with Cluster(1, memory="1500mb", cores=2) as cluster:
        url = cluster.urls[0]
        send_checked(url, "PUT", "/listings", {"settings": {"number_of_replicas": 0}})
        for document_id in ("L1", "L2"):
            send_checked(url, "PUT", f"/listings/_doc/{document_id}", SOURCE)
        send_checked(url, "PUT", "/_feed/audit", {"index": "listings"})
        lines = [
            '{"index":{"_id":"L1"}}',
            "null" if CONTROL else "",
            '{"delete":{"_id":"L2"}}',
            '{"index":{"_id":"L3"}}',
            '{"title":"Sofa"}',
        ]
        body = "\n".join([*lines, ""]).encode()
        bulk_status, response = send_request(url, "POST", "/listings/_bulk", body)
        items = response.get("items", [])
        statuses = [result["status"] for item in items for result in item.values()]
        source = send_checked(url, "GET", "/listings/_source/L1")
        get_status = send_request(url, "GET", "/listings/_doc/L2")[0]
        events = [(event["id"], event["op"]) for event in read_feed(url, "audit")]
        if bulk_status == 400 and not CONTROL:
            return f"a refused bulk made the events {events}" if events else None
        if statuses == [400, 200, 201] and source == SOURCE and get_status == 404:
            return None
        return (
            f"3 items got the statuses {statuses} with errors={response['errors']}; L1 is now "
            f"{source}; a get of the deleted L2 has status {get_status}; events: {events}"
        )


run_reproduction(main)
