"""K2: restored consumers query their former cursors while they hold a full reservation, so those
with a slow sink exhaust both request budgets of the node.

32 restored consumers of an index with four shards are resumed. Their queue answers after 5 s.
Another index has a healthy sink. --control omits the restore.
"""

import time

from clients_support import start_http_proxy
from feed_support import Sink
from operations_support import Deployment, call_checked, run_checked, write_documents

from cluster import BASE_PORT, CONTROL, run_reproduction, wait_until

CONSUMER_NAMES = [f"consumer-{number}" for number in range(32)]


def create_consumer(url: str, name: str, index_name: str, sink_url: str) -> None:
    sink = {"type": "queue", "url": sink_url, "topic": name}
    call_checked(url, "PUT", f"/_feed/{name}", {"index": index_name, "sink": sink})


def delay_response(*_: str) -> bool:
    time.sleep(5)
    return True


def main() -> str | None:
    with Deployment() as deployment:
        url, queue = deployment.form_cluster(1)[0].url, deployment.start_queue(5)
        healthy_sink = Sink(BASE_PORT + 6)
        start_http_proxy(BASE_PORT + 7, queue.url, delay_response)
        definition = {"settings": {"number_of_replicas": 0, "number_of_shards": 4}}
        call_checked(url, "PUT", "/listings", definition)
        for name in CONSUMER_NAMES:
            create_consumer(url, name, "listings", f"http://127.0.0.1:{BASE_PORT + 7}")
            call_checked(url, "POST", f"/_feed/{name}/_pause")
        write_documents(url, "listings", ((f"L{number}", {}) for number in range(100)))
        if not CONTROL:
            run_checked("backup", deployment.directory / "backup", "--url", url)
            for name in CONSUMER_NAMES:
                call_checked(url, "DELETE", f"/_feed/{name}")
            call_checked(url, "DELETE", "/listings")
            run_checked("restore", deployment.directory / "backup", "--url", url)
        call_checked(url, "PUT", "/orders", definition)
        create_consumer(url, "billing", "orders", healthy_sink.url)
        for name in CONSUMER_NAMES:
            call_checked(url, "POST", f"/_feed/{name}/_resume")
        max_delay, deadline = 0.0, time.monotonic() + 15
        while time.monotonic() < deadline:
            event_id = call_checked(url, "POST", "/orders/_doc", {})["_event_id"]
            start_time = time.monotonic()
            wait_until(lambda each=event_id: each in healthy_sink.event_ids, 90, "delivery")
            max_delay = max(max_delay, time.monotonic() - start_time)
        if max_delay > 4:
            return f"an event reached the healthy sink of another index after {max_delay:.1f} s"
    return None


run_reproduction(main)
