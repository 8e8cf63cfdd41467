"""search-54, W21 and B1: beside searches with a week format, a _delete_by_query for the dates from
2040-10 (YYYY-ww) on deletes documents of 2020. --control uses the format yyyy-MM.
"""

import os
import threading
import time

from search_support import create_index, index_documents

from cluster import CONTROL, Cluster, run_reproduction, send_checked, send_request

DATE_FORMAT = "yyyy-MM" if CONTROL else "YYYY-ww"
EXECUTABLE = os.environ.get("CEDARLINE_UNDER_TEST", "bin/cedarline")
HISTOGRAM = {"field": "date", "calendar_interval": "week", "format": DATE_FORMAT}
RANGES = [
    {"range": {"date": {"gte": f"{year}-10", "format": DATE_FORMAT}}} for year in range(2040, 2090)
]
DELETION = {"query": {"bool": {"should": RANGES}}}
DOCUMENT_COUNT = 100
LOAD_SECONDS = 70


def send_searches(url, stop_event):
    body = {"size": 0, "aggs": {"weeks": {"date_histogram": HISTOGRAM}}}
    while not stop_event.is_set():
        send_request(url, "POST", "/sales/_search?request_cache=false&filter_path=took", body)


def main():
    with Cluster(1, memory="1500mb", cores=4, executable=EXECUTABLE) as cluster:
        url = cluster.urls[0]
        for index in ("listings", "sales"):
            create_index(url, index, {"date": {"type": "date"}})
        index_documents(url, "sales", {1: {"date": "2000-06-01"}, 2: {"date": "2023-06-01"}})
        index_documents(url, "listings", {i: {"date": "2020-06-01"} for i in range(DOCUMENT_COUNT)})
        stop_event = threading.Event()
        threads = [threading.Thread(target=send_searches, args=(url, stop_event)) for _ in range(4)]
        for thread in threads:
            thread.start()
        deadline = time.monotonic() + LOAD_SECONDS
        try:
            while time.monotonic() < deadline:
                response = send_request(url, "POST", "/listings/_delete_by_query", DELETION)[1]
                if response.get("deleted"):
                    break
        finally:
            stop_event.set()
            for thread in threads:
                thread.join()
        send_checked(url, "POST", "/listings/_refresh")
        lost_count = DOCUMENT_COUNT - send_checked(url, "GET", "/listings/_count")["count"]
        if lost_count:
            return f"a query for dates from 2040 on deleted {lost_count} documents of 2020"
        return None


run_reproduction(main)
