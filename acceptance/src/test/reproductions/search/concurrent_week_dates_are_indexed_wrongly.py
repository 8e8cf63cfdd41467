"""search-51, B1 and S4: concurrent bulks index some values of the date format YYYY-ww as another
date, mostly in 1970. --control uses the format yyyy-MM.
"""

import os
from concurrent.futures import ThreadPoolExecutor

from search_support import create_index, run_search

from cluster import CONTROL, Cluster, run_reproduction, send_checked

DATE_FORMAT = "yyyy-MM" if CONTROL else "YYYY-ww"
EXECUTABLE = os.environ.get("CEDARLINE_UNDER_TEST", "bin/cedarline")
BULK_BODY = b'{"index":{}}\n{"week":"2040-10"}\n' * 500


def main():
    with Cluster(1, memory="1500mb", cores=4, executable=EXECUTABLE) as cluster:
        url = cluster.urls[0]
        properties = {"week": {"type": "date", "format": DATE_FORMAT}}
        create_index(url, "listings", properties, {"number_of_shards": 4})

        def write_bulk(_):
            items = send_checked(url, "POST", "/listings/_bulk", BULK_BODY)["items"]
            return sum(item["index"]["status"] == 201 for item in items)

        with ThreadPoolExecutor(4) as executor:
            saved_count = sum(executor.map(write_bulk, range(80)))
        send_checked(url, "POST", "/listings/_refresh")
        body = {"size": 0, "aggs": {"weeks": {"terms": {"field": "week"}}}}
        buckets = run_search(url, "listings", body)["aggregations"]["weeks"]["buckets"]
        counts = {bucket["key_as_string"]: bucket["doc_count"] for bucket in buckets}
        if counts != {"2040-10": 80 * 500}:
            return (
                f"{saved_count} of 40000 documents of 2040-10 were saved, and indexed as {counts}"
            )
        return None


run_reproduction(main)
