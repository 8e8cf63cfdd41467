"""J22 (S4): the date format `YYYY` indexes a year at the start of its first week, in December.

--control uses `yyyy`.
"""

from search_support import create_index, index_documents, run_search

from cluster import CONTROL, Cluster, run_reproduction

RUNS_IN_CI = True


def main():
    with Cluster(1, memory="1500mb", cores=2) as cluster:
        url, date_format = cluster.urls[0], "yyyy" if CONTROL else "YYYY"
        create_index(url, "listings", {"built": {"type": "date", "format": date_format}})
        index_documents(url, "listings", {"L1": {"built": "2020"}})
        body = {"docvalue_fields": [{"field": "built", "format": "yyyy-MM-dd"}]}
        date = run_search(url, "listings", body)["hits"]["hits"][0]["fields"]["built"][0]
        if not date.startswith("2020"):
            return f"2020 is indexed as {date}"


run_reproduction(main)
