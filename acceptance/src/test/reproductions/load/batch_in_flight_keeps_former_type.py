"""L11, C8: a field becomes a keyword after the load's check and before its batch, which stores 1.10
as 1.1. The load then exits with 1. --control maps the keyword before the load.
"""

from clients_support import start_http_proxy
from connectors_support import PROXY_PORT, create_index, get_source, run_load, write_file

from cluster import CONTROL, run_reproduction, start_single_node

PROPERTIES = {"model": {"type": "keyword"}}


def main():
    with start_single_node() as cluster:
        url = cluster.urls[0]
        create_index(url, "listings", PROPERTIES if CONTROL else None)

        def roll_over_before_batch(method, path):
            stores_progress = path.startswith("/_loads/") and path.count("/") == 3
            if method == "POST" and stores_progress and not CONTROL:
                cluster.run_task("/listings/_rollover", {"mappings": {"properties": PROPERTIES}})

        proxy_url = start_http_proxy(PROXY_PORT, url, roll_over_before_batch)
        file = write_file(cluster, "listings.csv", "_id,model\nA,1.10\n")
        exit_code, _ = run_load(cluster, file, "listings", url=proxy_url)
        source = get_source(url, "listings", "A")
        if source and source["model"] != "1.10":
            return f"exit code {exit_code}, and the keyword 1.10 is stored as {source['model']}"


run_reproduction(main)
