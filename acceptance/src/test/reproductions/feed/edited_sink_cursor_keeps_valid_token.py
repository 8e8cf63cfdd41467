"""B5; docs/sink-protocol.md, "Tokens": a sink that stores tokens has an edited cursor accepted.

The sink is unavailable during 10 writes. An edit raises its stored position, and leaves the stored
token. The control omits the edit.
"""

from feed_support import Sink, write_documents
from operations_support import Deployment, call_checked

from cluster import BASE_PORT, CONTROL, run_reproduction, wait_until

RUNS_IN_CI = True


def main() -> str | None:
    with Deployment() as deployment:
        (node,) = deployment.form_cluster(1)
        url, sink = node.url, Sink(BASE_PORT + 6)
        settings = {"number_of_replicas": 0, "number_of_shards": 1}
        call_checked(url, "PUT", "/listings", {"settings": settings})
        sink_config = {"type": "queue", "url": sink.url, "topic": "pricing"}
        call_checked(url, "PUT", "/_feed/pricing", {"index": "listings", "sink": sink_config})
        for number in range(5):
            write_documents(url, "listings", [f"A{number}"], {})
            wait_until(lambda each=number: len(sink.event_ids) > each, 20, "delivery")
        if not sink.tokens:
            raise RuntimeError("the sink has received no token")
        sink.is_available = False
        write_documents(url, "listings", (f"B{number}" for number in range(10)), {})

        def get_consumer() -> dict:
            return call_checked(url, "GET", "/_feed/pricing")

        wait_until(lambda: get_consumer()["state"] == "retrying", 20, "state retrying")
        if not CONTROL:
            sink.cursor = [(start, end, position + 10) for start, end, position in sink.cursor]
        sink.is_available = True
        write_documents(url, "listings", ["C"], {})
        wait_until(
            lambda: get_consumer()["lag_events"] == 0 or get_consumer()["state"] == "failed",
            30,
            "delivery or refusal",
        )
        if (state := get_consumer()["state"]) != "failed" and len(sink.event_ids) != 16:
            return (
                f"the consumer is {state} with a lag of 0, and {len(sink.event_ids)} of 16 events"
            )
    return None


run_reproduction(main)
