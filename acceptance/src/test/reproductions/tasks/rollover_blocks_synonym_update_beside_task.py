"""H3, W24: after a rollover without a change has completed beside a by-query task, a synonym
update gets 409 until that task ends.

The manual lists a 409 only for a rollover that changes how a queried field is indexed, and says
that synonym updates do not change a task's matches. --control omits the rollover.
"""

from by_query_support import create_index
from writes_support import index_documents

from cluster import CONTROL, run_reproduction, send_checked, send_request, start_single_node

ANALYSIS = {
    "filter": {"furniture": {"type": "synonym_graph", "synonyms": ["bedside table, nightstand"]}},
    "analyzer": {"search": {"tokenizer": "standard", "filter": ["lowercase", "furniture"]}},
}
TITLE_MAPPING = {"type": "text", "analyzer": "standard", "search_analyzer": "search"}


def main() -> str | None:
    with start_single_node() as cluster:
        url = cluster.urls[0]
        mappings = {"properties": {"title": TITLE_MAPPING}}
        create_index(url, "listings", mappings, {"analysis": ANALYSIS})
        index_documents(url, "listings", {f"L{n}": {"title": "sofa"} for n in range(300)})
        parameters = "wait_for_completion=false&scroll_size=100&requests_per_second=1"
        body = {"query": {"match": {"title": "sofa"}}}
        send_checked(url, "POST", f"/listings/_delete_by_query?{parameters}", body)
        if not CONTROL:
            cluster.run_task("/listings/_rollover", {})
        update = {"analysis.filter.furniture.synonyms": ["lamp, light"]}
        status, response = send_request(url, "PUT", "/listings/_settings", update)
        return None if status == 200 else f"the update got {status}: {response['error']['reason']}"


run_reproduction(main)
