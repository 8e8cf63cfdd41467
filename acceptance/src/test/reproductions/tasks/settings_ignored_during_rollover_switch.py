"""An acknowledged change of index.expiry.after does not hold while a rollover is in the phase
"switching".

Each trial raises index.expiry.after from 1h to 365d, waits for "acknowledged": true, and only then
writes documents that are one day old. Expiry deletes them under the replaced setting. No fault is
injected.
--control changes the setting after the rollover has completed.
"""

import time

from writes_support import index_documents, read_events

from cluster import CONTROL, Cluster, run_reproduction, send_checked, wait_for_task, wait_until

DOCUMENT_COUNT = 40


def run_trial(url, index):
    send_checked(
        url,
        "PUT",
        f"/{index}",
        {
            "settings": {
                "number_of_shards": 4,
                "expiry.field": "listed_at",
                "expiry.after": "1h",
                "expiry.interval": "200ms",
            },
            "mappings": {"properties": {"listed_at": {"type": "date"}}},
        },
    )
    send_checked(url, "PUT", f"/_feed/{index}", {"index": index, "origins": ["expiry"]})
    task = send_checked(url, "POST", f"/{index}/_rollover", {})["task"]
    phase = "done" if CONTROL else "switching"
    wait_until(
        lambda: send_checked(url, "GET", f"/_tasks/{task}")["progress"]["phase"] in (phase, "done"),
        60,
        phase,
    )
    if not send_checked(url, "PUT", f"/{index}/_settings", {"expiry.after": "365d"})[
        "acknowledged"
    ]:
        raise RuntimeError("the change of expiry.after was not acknowledged")
    acknowledged_millis = int(time.time() * 1000)
    ids = [f"L{number}" for number in range(DOCUMENT_COUNT)]
    index_documents(
        url,
        index,
        {document_id: {"listed_at": acknowledged_millis - 86_400_000} for document_id in ids},
    )
    wait_for_task(url, task)
    time.sleep(1)
    missing_count = sum(
        not each["found"]
        for each in send_checked(url, "POST", f"/{index}/_mget", {"ids": ids})["docs"]
    )
    delays = [event["timestamp"] - acknowledged_millis for event in read_events(url, index)]
    print(
        f"{index}: {missing_count} of {DOCUMENT_COUNT} documents are missing; {len(delays)} "
        "expiry events,"
        f" up to {max(delays, default=0)} ms after the acknowledgement"
    )
    return missing_count


def main():
    with Cluster(3, memory="3gb") as cluster:
        missing_counts = [run_trial(cluster.urls[0], f"listings-{trial}") for trial in range(6)]
    if any(missing_counts):
        return f"expiry deleted documents 364 days early; missing per trial: {missing_counts}"
    return None


run_reproduction(main)
