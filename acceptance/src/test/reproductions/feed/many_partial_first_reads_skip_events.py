"""clients-56 (F8): a shard records the starts of only 64 first reads that it has missed. After
more, such a cursor skips events.

--control makes 8 such reads.
"""

from concurrent.futures import ThreadPoolExecutor

from operations_support import (
    Deployment,
    call_api,
    call_checked,
    read_feed,
    wait_for_green,
    write_documents,
)

from cluster import CONTROL, run_reproduction

READ_PATH = "/_feed/audit/_read"


def main():
    with Deployment() as deployment:
        nodes = deployment.form_cluster(3)
        url, settings = nodes[0].url, {"number_of_shards": 3, "number_of_replicas": 0}
        call_checked(url, "PUT", "/listings", {"settings": settings})
        call_checked(url, "PUT", "/_feed/audit", {"index": "listings"})
        nodes[2].kill()
        with ThreadPoolExecutor(16) as executor:
            pages = list(
                executor.map(
                    lambda _: call_checked(url, "POST", READ_PATH, {}), range(8 if CONTROL else 80)
                )
            )
        wait_for_green([*nodes[:2], nodes[2].start()])
        documents, first_event_ids = [(f"L{number}", {}) for number in range(30)], {}
        for page in pages:
            write_documents(url, "listings", documents)
            events = read_feed(url, "audit", page["cursor"], commits=True)[0]
            first_event_ids[page["cursor"]] = {event["event_id"] for event in events}
        for cursor, expected in first_event_ids.items():
            if call_api(url, "POST", READ_PATH, {"cursor": cursor, "wait": "0s"})[0] == 200:
                actual = {event["event_id"] for event in read_feed(url, "audit", cursor)[0]}
                if missing := expected - actual:
                    return f"a repeated cursor skips {len(missing)} of its events"


run_reproduction(main)
