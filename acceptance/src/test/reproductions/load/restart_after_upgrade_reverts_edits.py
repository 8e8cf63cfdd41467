"""clients-170, C12: --restart replaces the edited documents of a file that 0.4.0 loaded, although
no option or mapping has changed. --control maps the column as text.
"""

import os

from clients_support import read_feed
from connectors_support import create_index, get_source, write_file
from load_release_support import run_checked_load, run_load

from cluster import CONTROL, run_reproduction, send_checked, start_single_node


def main():
    with start_single_node() as cluster:
        url = cluster.urls[0]
        create_index(
            url, "listings", {"title": {"type": "text" if CONTROL else "search_as_you_type"}}
        )
        file = write_file(cluster, "listings.csv", "title,price\nlamp,5\nsofa,6\n")
        run_checked_load(cluster, file, "listings", executable=os.environ["CEDARLINE_0_4_0"])
        document_id = send_checked(url, "GET", "/listings/_search")["hits"]["hits"][0]["_id"]
        send_checked(url, "POST", f"/listings/_update/{document_id}", {"doc": {"price": 99}})
        run_load(cluster, file, "listings", "--restart")
        price = get_source(url, "listings", document_id)["price"]
        event_count = len(read_feed(url, "listings"))
        if (price, event_count) != (99, 3):
            return f"price {price} and {event_count} events, expected 99 and 3"


run_reproduction(main)
