"""clients-231 (C7): a load of 0.4.0 is killed with a shifted row in its saved batch in flight. The
resumed load reports that row as rejected, although it has a document, and the advised correction
becomes a second one.

--control puts the shifted row after that batch.
"""

import os

from connectors_support import create_index, parse_rejected_row_advice, write_file
from load_release_support import run_killed_load, run_load

from cluster import CONTROL, run_reproduction, send_checked, start_single_node

SHIFTED_NUMBER = 44 if CONTROL else 24


def main():
    with start_single_node() as cluster:
        url = cluster.urls[0]
        create_index(url, "listings")
        rows = [f"S{number},lamp,red,\n" for number in range(50)]
        rows[SHIFTED_NUMBER] = "shifted,lamp,brass,red,\n"
        file = write_file(cluster, "listings.csv", "sku,title,color,note\n" + "".join(rows))
        run_killed_load(cluster, file, "listings", executable=os.environ["CEDARLINE_0_4_0"])
        path, options = parse_rejected_row_advice(run_load(cluster, file, "listings")[1])
        if path is None:
            return None
        path.write_text('sku,title,color,note\nshifted,"lamp,brass",red,\n')
        exit_code, _ = run_load(cluster, path, "listings", "--append", *options)
        query = {"query": {"match": {"sku": "shifted"}}}
        count = send_checked(url, "POST", "/listings/_count", query)["count"]
        if count != 1:
            return f"exit code {exit_code}, and the row reported as rejected has {count} documents"
    return None


run_reproduction(main)
