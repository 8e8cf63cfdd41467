"""J22 (S4): when Lord Howe's clocks advance by half an hour, an hourly histogram has an empty
bucket that OpenSearch omits.

The expected keys are those of OpenSearch 3.5. --control uses a zone that advances by a whole hour.
"""

from search_support import create_index, index_documents, run_search

from cluster import CONTROL, Cluster, run_reproduction

ZONE = "Australia/Sydney" if CONTROL else "Australia/Lord_Howe"
HISTOGRAM = {"field": "time", "calendar_interval": "hour", "time_zone": ZONE, "format": "HH:mm"}
EXPECTED_KEYS = ["00:00", "01:00", "03:00", "04:00", "05:00"]


def main() -> str | None:
    with Cluster(1, memory="1500mb", cores=2) as cluster:
        url = cluster.urls[0]
        create_index(url, "listings", {"time": {"type": "date"}})
        sources = {hour: {"time": f"2024-10-05T{hour}:00:00Z"} for hour in (14, 18)}
        index_documents(url, "listings", sources)
        response = run_search(url, "listings", {"aggs": {"hours": {"date_histogram": HISTOGRAM}}})
        keys = [bucket["key_as_string"] for bucket in response["aggregations"]["hours"]["buckets"]]
        if keys != EXPECTED_KEYS:
            return f"the keys are {' '.join(keys)}, expected {' '.join(EXPECTED_KEYS)}"
        return None


run_reproduction(main)
