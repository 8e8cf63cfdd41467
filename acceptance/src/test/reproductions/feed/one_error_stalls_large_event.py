"""feed-25 (K2): after one 503, a healthy sink's large event waits behind the hung sinks of another
index, because all sinks whose last request failed share one failure domain.

--control omits the 503. --previous runs the previous release.
"""

import os
import sys
import time

from feed_support import Sink, write_documents
from operations_support import CURRENT_EXECUTABLE, Deployment, call_checked
from silent_sink_stalls_other_consumers import create_consumer

from cluster import BASE_PORT, CONTROL, run_reproduction

EXECUTABLE = os.environ["PREVIOUS_CEDARLINE"] if "--previous" in sys.argv else CURRENT_EXECUTABLE
DELIVERY_TIMEOUT_SECONDS = 30


class FailingOnceSink(Sink):
    fails_next_append = False

    def create_response(self, request: dict) -> tuple[int, dict]:
        if self.fails_next_append and any(batch["events"] for batch in request["batches"]):
            self.fails_next_append = False
            return 503, {}
        return super().create_response(request)


def measure_delay(url: str, sink: Sink) -> float:
    event_id = call_checked(url, "POST", "/orders/_doc", {"text": "word " * 40_000})["_event_id"]
    start_time = time.monotonic()
    deadline = start_time + DELIVERY_TIMEOUT_SECONDS
    while event_id not in sink.event_ids and time.monotonic() < deadline:
        time.sleep(0.05)
    return time.monotonic() - start_time


def main() -> str | None:
    with Deployment() as deployment:
        url = deployment.form_cluster(1, executable=EXECUTABLE)[0].url
        healthy_sink, hung_sink = FailingOnceSink(BASE_PORT + 6), Sink(BASE_PORT + 7)
        hung_sink.is_available, hung_sink.delay_seconds = False, 600
        settings = {"number_of_replicas": 0, "number_of_shards": 1}
        for index_name in ("listings", "orders"):
            call_checked(url, "PUT", f"/{index_name}", {"settings": settings})
        create_consumer(url, "billing", "orders", healthy_sink.url)
        for number in range(32):
            create_consumer(url, f"consumer-{number}", "listings", hung_sink.url)
        for number in range(12):
            document_ids = (f"L{number}-{each}" for each in range(250))
            write_documents(url, "listings", document_ids, {"text": "word " * 800})
        hung_sink.is_available = True
        time.sleep(25)  # The hung sink must have timed out once.
        first_delay = measure_delay(url, healthy_sink)
        healthy_sink.fails_next_append = not CONTROL
        second_delay = measure_delay(url, healthy_sink)
        print(f"delays: {first_delay:.1f} s, {second_delay:.1f} s")
        if second_delay > 4:
            return (
                f"after one 503, a 200 KB event took {second_delay:.1f} s, not {first_delay:.1f} s"
            )
    return None


run_reproduction(main)
