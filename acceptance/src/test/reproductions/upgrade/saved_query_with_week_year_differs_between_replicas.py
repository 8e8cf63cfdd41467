"""search-50, S73 and S84: a saved query with the date format YYYY that is written during the
upgrade from 0.4.0 matches different documents on different replicas, also after the upgrade.
--control uses the format yyyy.
"""

import os

from operations_support import CURRENT_EXECUTABLE, Deployment, call_checked
from search_support import create_index, list_ids
from upgrade_support import install_release

from cluster import CONTROL, run_reproduction

YEAR_FORMAT = "yyyy" if CONTROL else "YYYY"
SAVED_QUERY = {"query": {"range": {"date": {"gte": "2020", "lt": "2021", "format": YEAR_FORMAT}}}}


def find_matches(node):
    body = {"query": {"percolate": {"field": "query", "document": {"date": "2021-01-02"}}}}
    path = "/saved/_search?preference=_local&request_cache=false"
    return sorted(list_ids(call_checked(node.url, "POST", path, body)))


def save_query(url, query_id):
    call_checked(url, "PUT", f"/saved/_doc/{query_id}?refresh=true", SAVED_QUERY)


def main():
    with Deployment() as deployment:
        nodes = deployment.form_cluster(3, executable=os.environ["CEDARLINE_0_4_0"])
        url = nodes[0].url
        properties = {"query": {"type": "percolator"}, "date": {"type": "date"}}
        create_index(url, "saved", properties, {"number_of_replicas": 2})
        save_query(url, "before")
        install_release(nodes[0], nodes, CURRENT_EXECUTABLE)
        save_query(url, "during")
        for node in nodes[1:]:
            install_release(node, nodes, CURRENT_EXECUTABLE)
        call_checked(url, "PUT", "/_cluster/feature_level?level=4")
        save_query(url, "after")
        matches = {node.name: find_matches(node) for node in nodes}
        if any(ids != matches["n0"] or len(ids) not in (0, 3) for ids in matches.values()):
            return f"of three equal saved queries, the replicas match {matches}"
        return None


run_reproduction(main)
