"""feed-16: after another _sink was used, a refused sink is accepted although it is still ahead, and
events are skipped (B5, K4).

After a start from old disks, the sinks of two consumers are refused at 20, with a limit of 10. Each
consumer then uses an empty topic, and returns. "renamed" returns to the unchanged topic through the
host name localhost. "restored" returns to the same URL, whose sink was restored to position 15.
With --control, neither uses the empty topic.
"""

import shutil
import time

from feed_support import Sink
from operations_support import (
    Deployment,
    call_checked,
    wait_for_green,
    write_documents,
)

from cluster import BASE_PORT, CONTROL, run_reproduction, wait_until

RUNS_IN_CI = True


def main():
    with Deployment() as deployment:
        node = deployment.form_cluster(1)[0]
        url, queue_url, sink = node.url, deployment.start_queue(10).url, Sink(BASE_PORT + 90)
        copy_directory = deployment.directory / "copy"
        sink_urls = {"renamed": queue_url, "restored": sink.url, "unchanged": queue_url}

        def wait_for_consumers(**expected):
            wait_until(
                lambda: all(
                    expected.items() <= call_checked(url, "GET", f"/_feed/{name}").items()
                    for name in sink_urls
                ),
                30,
                f"status {expected}",
            )

        def write_listings(prefix, count):
            write_documents(
                url, "listings", ((f"{prefix}-{number}", {}) for number in range(count))
            )

        def set_sink(name, sink_url, topic):
            call_checked(
                url,
                "PUT",
                f"/_feed/{name}/_sink",
                {"type": "queue", "url": sink_url, "topic": topic},
            )

        call_checked(
            url, "PUT", "/listings", {"settings": {"number_of_shards": 1, "number_of_replicas": 0}}
        )
        for name, sink_url in sink_urls.items():
            call_checked(
                url,
                "PUT",
                f"/_feed/{name}",
                {"index": "listings", "sink": {"type": "queue", "url": sink_url, "topic": name}},
            )
        write_listings("copied", 10)
        wait_for_consumers(lag_events=0)
        node.stop()
        shutil.copytree(node.data_directory, copy_directory)
        wait_for_green([node.start()])
        write_listings("lost-a", 5)
        wait_for_consumers(lag_events=0)
        backup = sink.create_backup()
        write_listings("lost-b", 5)
        wait_for_consumers(lag_events=0)
        node.stop()
        shutil.rmtree(node.data_directory)
        shutil.move(copy_directory, node.data_directory)
        wait_for_green([node.start_trusted()])
        write_listings("new", 30)
        wait_for_consumers(state="failed")
        time.sleep(2)
        if not CONTROL:
            for name in sink_urls:
                set_sink(name, queue_url, f"{name}-temporary")
            wait_for_consumers(state="running", lag_events=0)

        sink.restore_backup(backup)
        set_sink("renamed", queue_url.replace("127.0.0.1", "localhost"), "renamed")
        set_sink("restored", sink.url, "restored")
        set_sink("unchanged", queue_url, "unchanged")
        time.sleep(5)
        violations = []
        for name in sink_urls:
            status = call_checked(url, "GET", f"/_feed/{name}")
            new_count = (
                len(sink.event_ids) - 15
                if name == "restored"
                else sum(
                    event["id"].startswith("new")
                    for event in call_checked(queue_url, "GET", f"/topics/{name}/events")["events"]
                )
            )
            print(name, status["state"], status["last_error"])
            if status["state"] == "running" and new_count != 30:
                violations.append(
                    f"{name} has {new_count} of 30 new events, with state=running and "
                    f"lag_events={status['lag_events']}"
                )
        return "; ".join(violations)


run_reproduction(main)
