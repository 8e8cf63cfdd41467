"""W23, W24: a by-query task with a UUIDv7 key fails with 422 once it has run for the key retention.

Nothing interrupts the task. It stops after a part of the increments. A retry with its key returns
that failure, and a request with a new key increments the first part again.
`index.idempotency.retention` is 10s in place of 24h, and the throttle makes the task take 18 s.
A refusal of the request before any change is accepted.
--control uses a key that is no UUIDv7.
"""

from by_query_support import create_index, describe_counts
from history_support import create_uuid7
from writes_support import index_documents, read_events

from cluster import CONTROL, run_reproduction, send_checked, send_request, start_single_node

DOCUMENT_COUNT = 200


def main() -> str | None:
    with start_single_node() as cluster:
        url = cluster.urls[0]
        create_index(url, "listings", settings={"idempotency.retention": "10s"})
        index_documents(
            url, "listings", {f"L{number:03}": {"price": 100} for number in range(DOCUMENT_COUNT)}
        )
        send_checked(url, "PUT", "/_feed/audit", {"index": "listings"})
        status, response = send_request(
            url,
            "POST",
            "/listings/_update_by_query?scroll_size=20&requests_per_second=10",
            {"script": "ctx._source.price += 10"},
            {"Idempotency-Key": "reprice-1" if CONTROL else create_uuid7()},
            timeout=100,
        )
        event_count = len(read_events(url, "audit"))
        if (status, event_count) == (200, DOCUMENT_COUNT):
            return None
        if status == 400 and event_count == 0 and not CONTROL:
            return None
        causes = {failure["cause"]["type"] for failure in response.get("failures", [])}
        return (
            f"the task ended with status {status} and {causes} after {event_count} of "
            f"{DOCUMENT_COUNT} updates; {describe_counts(response)}"
        )


run_reproduction(main)
