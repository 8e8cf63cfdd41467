"""search-53, S4: concurrent equal date histograms with the format yyyy-ww get a 500, or wrong keys.
--control uses the format yyyy-MM-dd.
"""

import os
from concurrent.futures import ThreadPoolExecutor

from search_support import create_index, index_documents

from cluster import CONTROL, Cluster, run_reproduction, send_request

DATE_FORMAT = "yyyy-MM-dd" if CONTROL else "yyyy-ww"
EXECUTABLE = os.environ.get("CEDARLINE_UNDER_TEST", "bin/cedarline")
HISTOGRAM = {"field": "date", "calendar_interval": "week", "format": DATE_FORMAT}
SEARCH_COUNT = 1000


def main():
    with Cluster(1, memory="1500mb", cores=4, executable=EXECUTABLE) as cluster:
        url = cluster.urls[0]
        create_index(url, "listings", {"date": {"type": "date"}})
        index_documents(url, "listings", {1: {"date": "2018-06-01"}, 2: {"date": "2023-06-01"}})

        def fetch_histogram(_):
            body = {"size": 0, "aggs": {"weeks": {"date_histogram": HISTOGRAM}}}
            status, response = send_request(
                url, "POST", "/listings/_search?request_cache=false", body
            )
            return status, response.get("aggregations")

        expected = fetch_histogram(0)
        if expected[0] != 200:
            raise RuntimeError(f"the first search got status {expected[0]}")
        with ThreadPoolExecutor(6) as executor:
            answers = list(executor.map(fetch_histogram, range(SEARCH_COUNT)))
        error_count = sum(status == 500 for status, _ in answers)
        wrong_count = sum(answer[0] == 200 and answer != expected for answer in answers)
        if error_count or wrong_count:
            return f"of {SEARCH_COUNT} searches, {error_count} got a 500 and {wrong_count} differed"
        return None


run_reproduction(main)
