"""A change of one index's synonyms or other settings stalls the writes of another index (L6).

Every node compiles the rules on a replication thread, which the shards of all indices share. A
client writes to an index without synonyms meanwhile. With --control, the rules go into the _meta of
the mappings instead, so the cluster state grows as much but nothing is compiled.
"""

import threading
import time

from limits_support import log_request, try_request
from memory_support import generate_words, has_stopped_node

from cluster import CONTROL, Cluster, run_reproduction, send_checked

RULE_COUNT, WORDS_PER_RULE, MAX_LATENCY_SECONDS = 40_000, 7, 3


def main() -> str | None:
    words = generate_words(RULE_COUNT * WORDS_PER_RULE)
    rules = [", ".join(words[i::RULE_COUNT]) for i in range(RULE_COUNT)]
    analysis = {
        "filter": {"terms": {"type": "synonym_graph", "synonyms": ["sofa, couch"]}},
        "analyzer": {"search": {"tokenizer": "standard", "filter": ["lowercase", "terms"]}},
    }
    title = {"type": "text", "analyzer": "standard", "search_analyzer": "search"}
    with Cluster(3, memory="6gb", cores=6) as cluster:
        url = cluster.urls[0]
        definition = {
            "settings": {"number_of_shards": 6, "analysis": analysis},
            "mappings": {"properties": {"title": title}},
        }
        send_checked(url, "PUT", "/listings", definition)
        send_checked(url, "PUT", "/orders", {"settings": {"number_of_shards": 6}})
        send_checked(url, "PUT", "/orders/_doc/0", {"count": 1})
        cluster.wait_for_green()
        samples, stop = [], threading.Event()

        def write_orders() -> None:
            while not stop.wait(0.02):
                start_time = time.monotonic()
                path = f"/orders/_doc/{len(samples)}"
                status = try_request(url, "PUT", path, {"count": 1})[0]
                samples.append((time.monotonic() - start_time, status))

        thread = threading.Thread(target=write_orders)
        thread.start()
        time.sleep(4)
        quiet_count = len(samples)
        if CONTROL:
            log_request(url, "PUT", "/listings/_mapping", {"_meta": {"rules": rules}})
        else:
            update = {"analysis.filter.terms.synonyms": rules}
            log_request(url, "PUT", "/listings/_settings", update)
        time.sleep(3)
        print("slowest after the update:", sorted(samples[quiet_count:])[-3:])
        middle_count = len(samples)
        log_request(url, "PUT", "/listings/_settings", {"refresh_interval": "2s"})
        time.sleep(3)
        stop.set()
        thread.join()
        print("slowest after the second change:", sorted(samples[middle_count:])[-3:])
        print("slowest before:", sorted(samples[10:quiet_count])[-1:])
        latency, _ = max(samples[quiet_count:])
        failed = [status for _, status in samples if status not in (200, 201)]
        if latency > MAX_LATENCY_SECONDS or failed or has_stopped_node(cluster):
            return f"a write to the other index took {latency:.1f} s; failed writes: {failed}"
        return None


run_reproduction(main)
