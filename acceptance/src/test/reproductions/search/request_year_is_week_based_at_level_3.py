"""operations-119: at feature level 3, the request format `YYYY` is a week-based year, so a range
misses a date near 1 January.

--control runs at the newest level.
"""

from operations_support import Deployment, call_checked
from third_level_support import form_upgraded_cluster

from cluster import run_reproduction

QUERY = {"query": {"range": {"built": {"gte": "2021", "lt": "2022", "format": "YYYY"}}}}


def main():
    with Deployment() as deployment:
        url = form_upgraded_cluster(deployment, 1)[0].url
        call_checked(url, "PUT", "/cars", {"mappings": {"properties": {"built": {"type": "date"}}}})
        call_checked(url, "PUT", "/cars/_doc/C1?refresh=true", {"built": "2021-01-02"})
        count = call_checked(url, "POST", "/cars/_count", QUERY)["count"]
        return None if count == 1 else f"the year 2021 has {count} documents of 2021-01-02"


run_reproduction(main)
