"""C8, C13: the file of rejected rows puts an earlier row of an id on top of its later rows.

A change log has a rejected row for each of two ids, and later an update of the first and a delete
of the second. The operator corrects the file of rejected rows, and loads it as advised. --control
corrects the original before the first load.
"""

from connectors_support import (
    create_index,
    get_source,
    parse_rejected_row_advice,
    run_load,
    write_file,
)

from cluster import CONTROL, run_reproduction, start_single_node

RUNS_IN_CI = True
CHANGE_LOG = """\
{"index":{"_id":"A"}}
{"price":"100 EUR"}
{"index":{"_id":"B"}}
{"price":"200 EUR"}
{"index":{"_id":"A"}}
{"price":80}
{"delete":{"_id":"B"}}
"""


def correct_rows(text):
    return text.replace(" EUR", "")


def main():
    with start_single_node() as cluster:
        url = cluster.urls[0]
        create_index(url, "listings", {"price": {"type": "long"}})
        text = correct_rows(CHANGE_LOG) if CONTROL else CHANGE_LOG
        exit_code, output = run_load(cluster, write_file(cluster, "log.ndjson", text), "listings")
        rejected_file, options = parse_rejected_row_advice(output)
        if rejected_file:
            rejected_file.write_text(correct_rows(rejected_file.read_text()))
            exit_code, _ = run_load(cluster, rejected_file, "listings", *options, "--append")
        sources = [get_source(url, "listings", document_id) for document_id in "AB"]
        summary = f"exit code {exit_code}; A and B are {sources}, expected [{{'price': 80}}, None]"
        print(summary)
        return summary if exit_code == 0 and sources != [{"price": 80}, None] else None


run_reproduction(main)
