"""Three cases in which expiry's candidate search and its check of the source disagree with the
documented rule.

mapped_later: the expiry field is mapped after the documents were written. The setting is accepted,
but those
  documents never expire, also after a repair.
starved: 10,000 documents of a shard are renewed under a second spelling of the path. They fill
every list of
  candidates, so no later document of that shard expires.
array_spelling: one of two spellings is inside an array of objects. The earliest date counts instead
of the latest,
  and the document is deleted.
--control maps the field first, has 9,000 renewed documents, and uses an object instead of the
array.
"""

import time

from writes_support import index_documents

from cluster import CONTROL, Cluster, run_reproduction, send_checked, send_request

PAST, FUTURE = "2020-01-01", "2090-01-01"
NESTED_PATH_INDEX = {
    "settings": {"expiry.field": "listing.ends_at", "expiry.interval": "1s"},
    "mappings": {"properties": {"listing.ends_at": {"type": "date"}}},
}


def is_found(url, index, document_id):
    status = send_request(url, "GET", f"/{index}/_doc/{document_id}")[0]
    if status not in (200, 404):
        raise RuntimeError(f"GET /{index}/_doc/{document_id}: {status}")
    return status == 200


def main():
    with Cluster(3, memory="3gb") as cluster:
        url = cluster.urls[0]
        mappings = {"dynamic": False, "properties": {"ends_at": {"type": "date"}}}
        send_checked(
            url, "PUT", "/mapped_later", {"mappings": mappings if CONTROL else {"dynamic": False}}
        )
        send_checked(url, "PUT", "/mapped_later/_doc/expired", {"ends_at": PAST})
        send_checked(url, "PUT", "/mapped_later/_mapping", mappings)
        send_checked(
            url,
            "PUT",
            "/mapped_later/_settings",
            {"expiry.field": "ends_at", "expiry.interval": "1s"},
        )
        cluster.run_task("/mapped_later/_repair")

        send_checked(url, "PUT", "/array_spelling", NESTED_PATH_INDEX)
        listing = {"ends_at": PAST}
        send_checked(
            url,
            "PUT",
            "/array_spelling/_doc/renewed",
            {"listing": listing if CONTROL else [listing], "listing.ends_at": FUTURE},
        )

        send_checked(url, "PUT", "/starved", NESTED_PATH_INDEX)
        index_documents(
            url,
            "starved",
            {
                f"renewed-{number}": {"listing": listing, "listing.ends_at": FUTURE}
                for number in range(9_000 if CONTROL else 10_000)
            },
        )
        send_checked(url, "POST", "/starved/_forcemerge?max_num_segments=1")
        send_checked(url, "PUT", "/starved/_doc/expired", {"listing": listing})
        time.sleep(30)
        failures = [
            description
            for description, failed in [
                (
                    "mapped_later: an expired document exists after 30 intervals",
                    is_found(url, "mapped_later", "expired"),
                ),
                (
                    "starved: an expired document exists after 30 intervals",
                    is_found(url, "starved", "expired"),
                ),
                (
                    f"array_spelling: a document that ends in {FUTURE} was deleted",
                    not is_found(url, "array_spelling", "renewed"),
                ),
            ]
            if failed
        ]
    return "; ".join(failures) or None


run_reproduction(main)
