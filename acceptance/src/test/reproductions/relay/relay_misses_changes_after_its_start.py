"""K9, K11, K12: the relay reads the consumer's UUID and max.message.bytes only at its start or that
of a session.

recreated-consumer: a paused consumer without a stored cursor is deleted and created again;
expected: exit code 1.
raised-limit: with --omit-oversized-documents, an event that fits the raised limit loses its
document.
lowered-limit: with the same option, an event above the lowered limit stops the relay, and is not
named.
--control makes each change before the relay starts. Needs KAFKA_CLASSPATH; see kafka_support.py.
"""

import time

from kafka_support import Kafka, write_documents

from cluster import CONTROL, Cluster, run_reproduction, send_checked, wait_until


def start_session(kafka, url, name):
    relay = kafka.start_relay([url], name, name, "--omit-oversized-documents")
    wait_until(
        lambda: relay.poll() or "relaying consumer" in relay.log_file.read_text(),
        120,
        "relay session",
    )
    return relay


def wait_for_drain_or_exit(url, name, relay):
    wait_until(
        lambda: relay.poll() or send_checked(url, "GET", f"/_feed/{name}")["lag_events"] == 0,
        60,
        "lag of 0",
    )


def check_recreated_consumer(kafka, url, name):
    write_documents(url, name, 10)
    send_checked(url, "POST", f"/_feed/{name}/_pause")
    relay = start_session(kafka, url, name)
    time.sleep(0.3)  # The relay polls a paused consumer once a second.
    if CONTROL:
        relay.kill()
    send_checked(url, "DELETE", f"/_feed/{name}")
    send_checked(url, "PUT", f"/_feed/{name}", {"index": name})
    write_documents(url, name, 5)
    relay = start_session(kafka, url, name) if CONTROL else relay
    wait_for_drain_or_exit(url, name, relay)
    return (
        None
        if relay.poll() == 1
        else f"the relay continues, and the topic has {len(kafka.read_events(name))} of 15 events"
    )


def relay_large_event(kafka, url, name, new_limit):
    relay = None if CONTROL else start_session(kafka, url, name)
    kafka.run_tool("set", name, "max.message.bytes", new_limit)
    relay = relay or start_session(kafka, url, name)
    time.sleep(3)
    send_checked(url, "PUT", f"/{name}/_doc/large", {"description": "x" * 1_500_000})
    wait_for_drain_or_exit(url, name, relay)
    return relay


def check_raised_limit(kafka, url, name):
    relay_large_event(kafka, url, name, 9_000_000)
    return (
        "an event of 1.5 MB has documents_omitted under a limit of 9 MB"
        if "after" not in kafka.read_events(name)[0]
        else None
    )


def check_lowered_limit(kafka, url, name):
    relay = relay_large_event(kafka, url, name, 100_000)
    last_line = relay.log_file.read_text().splitlines()[-1]
    return last_line if relay.poll() and "event [" not in last_line else None


def main():
    checks = {
        "recreated-consumer": check_recreated_consumer,
        "raised-limit": check_raised_limit,
        "lowered-limit": check_lowered_limit,
    }
    failed_names = []
    with Cluster(1, memory="1500mb", cores=2) as cluster, Kafka(cluster.directory, 1) as kafka:
        url = cluster.urls[0]
        kafka.run_tool(
            "create",
            "recreated-consumer",
            "1",
            "--",
            "create",
            "raised-limit",
            "1",
            "--",
            "create",
            "lowered-limit",
            "1",
            "max.message.bytes=9000000",
        )
        for name, check in checks.items():
            send_checked(
                url,
                "PUT",
                f"/{name}",
                {
                    "settings": {"number_of_shards": 1, "number_of_replicas": 0},
                    "mappings": {"dynamic": False},
                },
            )
            send_checked(url, "PUT", f"/_feed/{name}", {"index": name})
            violation = check(kafka, url, name)
            print(f"{name}: {violation or 'OK'}")
            if violation:
                failed_names.append(name)
    return ", ".join(failed_names) or None


run_reproduction(main)
