"""A consumer's status says that nothing is missing while its sink lacks events, and misstates
lag_millis (F11, F13).

Each case is named in the output. With --control, the consumers are created in the same situation,
without a redirection or earlier records of another origin.
"""

import socket
import time

from feed_support import Sink, write_documents

from cluster import BASE_PORT, CONTROL, Cluster, run_reproduction, send_checked, wait_until

DOCUMENT_COUNT = 5000
STATUS_KEYS = ("state", "snapshot", "lag_events", "lag_estimated", "lag_millis", "last_error")


def main():
    with (
        Cluster(1, memory="1500mb", cores=2) as cluster,
        socket.create_server(("127.0.0.1", BASE_PORT + 50)),
    ):
        url, queue_url = cluster.urls[0], cluster.queue["url"]
        violations = []

        def get_status(name):
            return {
                key: value
                for key, value in send_checked(url, "GET", f"/_feed/{name}").items()
                if key in STATUS_KEYS
            }

        def create_redirected_consumer(name, start, sink_url, is_paused=False):
            new_sink = {"type": "queue", "url": sink_url, "topic": f"{name}-new"}
            old_sink = {"type": "queue", "url": queue_url, "topic": f"{name}-old"}
            send_checked(
                url,
                "PUT",
                f"/_feed/{name}",
                {"index": "listings", "start": start, "sink": new_sink if CONTROL else old_sink},
            )
            if not CONTROL or is_paused:
                wait_until(lambda: get_status(name)["lag_events"] == 0, 60, "delivery")
                time.sleep(3)
            if is_paused:
                send_checked(url, "POST", f"/_feed/{name}/_pause")
            send_checked(url, "PUT", f"/_feed/{name}/_sink", new_sink)

        send_checked(
            url,
            "PUT",
            "/listings",
            {"settings": {"number_of_shards": 1}, "mappings": {"dynamic": False}},
        )
        for first_id in range(0, DOCUMENT_COUNT, 1000):
            write_documents(
                url, "listings", range(first_id, first_id + 1000), {"description": "x" * 1000}
            )

        create_redirected_consumer("silent", "earliest", f"http://127.0.0.1:{BASE_PORT + 50}")
        time.sleep(10)
        if (status := get_status("silent"))["lag_events"] == 0:
            violations.append(f"redirected to a sink that has never answered: {status}")

        create_redirected_consumer("paused", "earliest", queue_url, is_paused=True)
        time.sleep(5)
        event_count = send_checked(queue_url, "GET", "/topics/paused-new")["next_offset"]
        if (status := get_status("paused"))["lag_events"] == 0 and event_count < DOCUMENT_COUNT:
            violations.append(
                f"redirected while paused, the sink has {event_count} of {DOCUMENT_COUNT} "
                f"events: {status}"
            )

        slow_sink = Sink(BASE_PORT + 51)
        slow_sink.delay_seconds = 5
        create_redirected_consumer("mirror", "snapshot", slow_sink.url)
        wait_until(lambda: slow_sink.event_ids, 30, "first copies")
        status = get_status("mirror")
        if status["snapshot"]["state"] == "completed" and len(slow_sink.event_ids) < DOCUMENT_COUNT:
            violations.append(
                f"refill of a snapshot, the sink has {len(slow_sink.event_ids)} of "
                f"{DOCUMENT_COUNT} copies: {status}"
            )

        send_checked(url, "PUT", "/_feed/pull", {"index": "listings"})
        if not CONTROL:
            send_checked(url, "PUT", "/_feed/other", {"index": "listings", "start": "snapshot"})
            wait_until(
                lambda: get_status("other")["snapshot"]["state"] == "delivering",
                60,
                "end of the scan",
            )
        time.sleep(15)
        write_seconds = time.time()
        write_documents(url, "listings", ["latest"], {"price": 1500})
        wait_until(lambda: "lag_estimated" not in get_status("pull"), 30, "exact lag")
        status = get_status("pull")
        age_millis = round(1000 * (time.time() - write_seconds))
        if status["lag_millis"] > age_millis + 1000:
            violations.append(
                f"the only undelivered event is at most {age_millis} ms old: {status}"
            )
        return "\n  ".join(["", *violations]) if violations else None


run_reproduction(main)
