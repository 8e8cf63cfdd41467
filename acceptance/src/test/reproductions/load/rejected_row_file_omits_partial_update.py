"""clients-177, C13: a rejected update of the price is omitted from the file of rejected rows
because a later row updates the stock. --control updates the stock of another document.
"""

from connectors_support import create_index, parse_rejected_row_advice, write_file
from load_release_support import run_load

from cluster import CONTROL, run_reproduction, send_checked, start_single_node


def main():
    with start_single_node() as cluster:
        url = cluster.urls[0]
        create_index(url, "listings", {"price": {"type": "long"}})
        for document_id in "12":
            send_checked(url, "PUT", f"/listings/_doc/{document_id}", {"price": 1, "stock": 5})
        text = '{"update":{"_id":"1"}}\n{"doc":{"price":"12x"}}\n'
        document_id = 2 if CONTROL else 1
        text += f'{{"update":{{"_id":"{document_id}"}}}}\n{{"doc":{{"stock":4}}}}\n'
        _, output = run_load(cluster, write_file(cluster, "edits.ndjson", text), "listings")
        if parse_rejected_row_advice(output)[0] is None:
            return "the rejected update is in no file"


run_reproduction(main)
