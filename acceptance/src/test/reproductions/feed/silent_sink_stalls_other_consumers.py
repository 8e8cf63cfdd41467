"""K2: consumers of a silent sink hold the node's request budget, and stop all other consumers.

The queue of 64 consumers freezes while they deliver a backlog. A consumer of another index has its
own healthy sink. In the control, the queue keeps running. With `--previous`, PREVIOUS_CEDARLINE
runs the same steps. With `--hung-appends`, the sink answers queries, but no append with events.
"""

import os
import signal
import sys
import time

from feed_support import Sink, write_documents
from operations_support import CURRENT_EXECUTABLE, Deployment, call_checked

from cluster import BASE_PORT, CONTROL, run_reproduction, wait_until

EXECUTABLE = os.environ["PREVIOUS_CEDARLINE"] if "--previous" in sys.argv else CURRENT_EXECUTABLE
HAS_HUNG_APPENDS = "--hung-appends" in sys.argv


def create_consumer(url: str, name: str, index_name: str, sink_url: str) -> None:
    sink = {"type": "queue", "url": sink_url, "topic": name}
    call_checked(url, "PUT", f"/_feed/{name}", {"index": index_name, "sink": sink})


def main(
    order_length: int = 0,
    has_hung_appends: bool = HAS_HUNG_APPENDS,
    shares_address: bool = False,
    has_large_backlog_events: bool = False,
) -> str | None:
    with Deployment() as deployment:
        (node,) = deployment.form_cluster(1, executable=EXECUTABLE)
        url, queue = node.url, deployment.start_queue(5, EXECUTABLE)
        queue.stop()
        healthy_sink, hung_sink = Sink(BASE_PORT + 6), Sink(BASE_PORT + 7)
        hung_sink.is_available, hung_sink.delay_seconds = False, 600
        settings = {"number_of_replicas": 0, "number_of_shards": 1}
        for index_name in ("listings", "orders"):
            call_checked(url, "PUT", f"/{index_name}", {"settings": settings})
        hung_sink.sinks_by_topic["billing"] = healthy_sink
        create_consumer(
            url, "billing", "orders", (hung_sink if shares_address else healthy_sink).url
        )
        for number in range(32 if has_hung_appends else 64):
            sink_url = hung_sink.url if has_hung_appends else queue.url
            create_consumer(url, f"consumer-{number}", "listings", sink_url)
        for number in range(40):
            document_count = 1 if has_large_backlog_events else 250
            document_ids = (f"L{number}-{each}" for each in range(document_count))
            source = {"text": "word " * (200_000 // document_count)}
            write_documents(url, "listings", document_ids, source)
        queue.start().wait_for_port()
        hung_sink.is_available = not CONTROL
        time.sleep(3)
        if not CONTROL:
            queue.process.send_signal(signal.SIGSTOP)

        delays, deadline = [], time.monotonic() + 25
        while time.monotonic() < deadline:
            order = {"text": "x" * order_length} if order_length else {}
            event_id = call_checked(url, "POST", "/orders/_doc", order)["_event_id"]
            start_time = time.monotonic()
            wait_until(lambda each=event_id: each in healthy_sink.event_ids, 90, "delivery")
            delays.append(time.monotonic() - start_time)
        print(f"{len(delays)} events, with a maximum delay of {max(delays):.1f} s")
        if long_delays := [round(delay, 1) for delay in delays if delay > 4]:
            return f"events reached the healthy sink of another index after {long_delays} s"
    return None


if __name__ == "__main__":
    run_reproduction(main)
