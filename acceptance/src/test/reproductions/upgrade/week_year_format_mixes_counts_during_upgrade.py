"""O8, O10: during the rolling upgrade from 0.4.0, each node reads the request format YYYY in its
own way. One response then has counts that fit neither reading, nor the bound that it prints.

--control uses the format yyyy.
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

FORMAT = "yyyy" if CONTROL else "YYYY"
BODY = {
    "size": 0,
    "query": {"match_all": {}},
    "aggs": {
        "years": {"date_range": {"field": "at", "format": FORMAT, "ranges": [{"from": "2022"}]}}
    },
}
QUERY = {"query": {"range": {"at": {"gte": "2022", "format": FORMAT}}}}


def main():
    with Deployment() as deployment:
        nodes = deployment.form_cluster(3, executable=os.environ["CEDARLINE_0_4_0"])
        url = nodes[0].url
        call_checked(
            url, "PUT", "/listings", {"settings": {"number_of_shards": 6, "number_of_replicas": 0}}
        )
        write_documents(url, "listings", ((f"L{n}", {"at": "2022-01-02"}) for n in range(600)))
        nodes[0].stop()
        nodes[0].executable = CURRENT_EXECUTABLE
        nodes[0].start().wait_for_port()
        wait_for_green(nodes)
        call_checked(url, "POST", "/listings/_refresh")
        bucket = call_checked(url, "POST", "/listings/_search", BODY)["aggregations"]["years"][
            "buckets"
        ][0]
        count = call_checked(url, "POST", "/listings/_count", QUERY)["count"]
        if {bucket["doc_count"], count} - {0, 600}:
            return (
                f"of 600 documents with one date, the bucket has {bucket['doc_count']} and the "
                f"range query {count}, with status 200"
            )
    return None


run_reproduction(main)
