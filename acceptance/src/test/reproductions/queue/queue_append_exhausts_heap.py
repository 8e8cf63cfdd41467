"""One append of 30 MB, within the protocol's limit of 32 MiB, exhausts the heap of the queue (L2,
L3).

It has ten million empty events. With --control, it has 30,000 events of 1 KB.
"""

import time
import uuid

from feed_support import find_log_lines, get_heap_option

from cluster import CONTROL, NETWORK_ERRORS, Cluster, is_running, run_reproduction, send_request


def main():
    with Cluster(1, memory="1500mb", cores=2) as cluster:
        events = ['{"text":"%s"}' % ("x" * 990)] * 30_000 if CONTROL else ["{}"] * 10_000_000
        body = (
            f'{{"version":1,"index_uuid":"{uuid.uuid4()}","consumer_uuid":"{uuid.uuid4()}","batches":[{{"range":'
            f'"00000000-ffffffff","start":0,"from":0,"to":{len(events)},"events":[{",".join(events)}]}}]}}'
        )
        try:
            print(
                "status:",
                send_request(
                    cluster.queue["url"],
                    "POST",
                    "/topics/pricing/append",
                    body.encode(),
                    timeout=120,
                )[0],
            )
        except NETWORK_ERRORS as error:
            print(repr(error))
        time.sleep(2)
        if not is_running(cluster.queue):
            return (
                f"the queue ({get_heap_option(cluster.queue)}) exited: "
                f"{find_log_lines(cluster, 'OutOfMemory')}"
            )


run_reproduction(main)
