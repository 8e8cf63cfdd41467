"""limits-31 (S6, O8): during a rolling upgrade, a histogram with offset and hard_bounds counts only
some shards in its outer buckets, with status 200 and no failed shard.

--control omits hard_bounds. CEDARLINE names another executable for the upgraded node.
"""

import os

from operations_support import (
    CURRENT_EXECUTABLE,
    Deployment,
    call_checked,
    wait_for_green,
    write_documents,
)

from cluster import CONTROL, run_reproduction

EXPECTED_COUNT = 100


def main() -> str | None:
    with Deployment() as deployment:
        nodes = deployment.form_cluster(4, executable=os.environ["CEDARLINE_0_3_0"])
        url = nodes[0].url
        call_checked(url, "PUT", "/listings", {"settings": {"number_of_shards": 8}})
        write_documents(url, "listings", [(str(n), {"price": 3 + n % 50}) for n in range(500)])
        for node in nodes[2:]:
            node.stop()
            node.executable = os.environ.get("CEDARLINE", CURRENT_EXECUTABLE)
            node.start().wait_for_port()
            wait_for_green(nodes)
        call_checked(url, "POST", "/listings/_refresh")
        histogram = {"field": "price", "interval": 10, "offset": 3}
        if not CONTROL:
            histogram["hard_bounds"] = {"min": 10, "max": 30}
        body = {"size": 0, "aggs": {"prices": {"histogram": histogram}}}
        failures = []
        for node in nodes:
            response = call_checked(node.url, "POST", "/listings/_search?request_cache=false", body)
            buckets = response["aggregations"]["prices"]["buckets"]
            counts = {bucket["key"]: bucket["doc_count"] for bucket in buckets}
            print(node.name, response["_shards"], counts)
            if set(counts.values()) != {EXPECTED_COUNT}:
                failures.append(f"{node.name} counts {counts} instead of {EXPECTED_COUNT} each")
        return "; ".join(failures) or None


run_reproduction(main)
