"""core-304 (H1, L3): the budget for the copies of definitions refuses every rollover of an index
that has over half of the limit, although the documents apply it to no rollover.

--control uses 8 shards instead of 12. EXECUTABLE selects another release.
"""

from operations_support import Deployment, call_api, call_checked, write_documents
from synonym_support import EXECUTABLE, create_definition

from cluster import CONTROL, run_reproduction, wait_for_task

ROLLOVER = {"mappings": {"properties": {"seller": {"type": "keyword"}}}}


def main():
    with Deployment() as deployment:
        (node,) = deployment.form_cluster(1, executable=EXECUTABLE)
        call_checked(node.url, "PUT", "/listings", create_definition(40_000, 8 if CONTROL else 12))
        write_documents(node.url, "listings", ((f"L{n}", {"seller": n}) for n in range(500)))
        status, response = call_api(node.url, "POST", "/listings/_rollover", ROLLOVER)
        if status == 400:
            return f"the rollover got 400: {response['error']['reason']}"
        wait_for_task(node.url, response["task"])
        return None


run_reproduction(main)
