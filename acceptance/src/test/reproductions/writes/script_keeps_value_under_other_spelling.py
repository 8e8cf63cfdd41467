"""W20: a script's assignment leaves the field's former value under its dotted spelling.

A partial update adds `"offer.status": "active"` beside the object `offer`. The script
`ctx._source.offer.status = 'sold'` then adds a second value, so the listing is still found as
active, and its event holds both. docs/update-scripts.md says that an assignment replaces the field,
and docs/mappings.md that both spellings are one field. A 400 for the script is accepted. --control
sends the change as a partial document, which replaces the value.
"""

from by_query_support import create_index, list_matching_ids

from cluster import CONTROL, run_reproduction, send_checked, send_request, start_single_node

RUNS_IN_CI = True
OFFER_MAPPING = {"properties": {"price": {"type": "long"}, "status": {"type": "keyword"}}}


def main() -> str | None:
    with start_single_node() as cluster:
        url = cluster.urls[0]
        create_index(url, "listings", {"properties": {"offer": OFFER_MAPPING}})
        send_checked(url, "PUT", "/listings/_doc/L1", {"offer": {"price": 100}})
        send_checked(url, "POST", "/listings/_update/L1", {"doc": {"offer.status": "active"}})
        update = (
            {"doc": {"offer": {"status": "sold"}}}
            if CONTROL
            else {"script": "ctx._source.offer.status = 'sold'"}
        )
        status = send_request(url, "POST", "/listings/_update/L1", update)[0]
        if status == 400 and not CONTROL:
            return None
        if list_matching_ids(url, "listings", {"term": {"offer.status": "active"}}):
            source = send_checked(url, "GET", "/listings/_source/L1")
            return f"the update got {status}, but the former value still matches; source: {source}"
        return None


run_reproduction(main)
