"""clients-171, C7: an interrupted load of 0.4.0 is refused for changed mappings that have not
changed, and the advised --restart doubles events. --control maps the column as text.
"""

import os

from clients_support import read_feed
from connectors_support import create_index, write_file
from load_release_support import run_killed_load, run_load

from cluster import CONTROL, run_reproduction, start_single_node


def main():
    with start_single_node() as cluster:
        url = cluster.urls[0]
        create_index(
            url, "listings", {"title": {"type": "text" if CONTROL else "search_as_you_type"}}
        )
        rows = "".join(f"{number},lamp\n" for number in range(50))
        arguments = (cluster, write_file(cluster, "listings.csv", "sku,title\n" + rows), "listings")
        run_killed_load(*arguments, "--id-field", "sku", executable=os.environ["CEDARLINE_0_4_0"])
        if exit_code := run_load(*arguments, "--id-field", "sku")[0]:
            run_load(*arguments, "--id-field", "sku", "--restart")
            event_count = len(read_feed(url, "listings"))
            return f"exit code {exit_code}, and {event_count} events for 50 rows after --restart"


run_reproduction(main)
