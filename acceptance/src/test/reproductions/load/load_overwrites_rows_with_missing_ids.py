"""C14: rows whose id is a marker or a rounded number overwrite each other, with exit code 0.

R's write.csv writes a missing id as NA. NDJSON ids are not checked at all. --control uses NULL in a
CSV file, for which the load rejects the rows.
"""

import json

from connectors_support import create_index, run_load, write_file

from cluster import CONTROL, run_reproduction, send_checked, start_single_node

ROW_COUNT = 10


def format_csv(document_id):
    return '"sku","price"\n' + "".join(f"{document_id},{i}\n" for i in range(ROW_COUNT))


def format_ndjson(document_id):
    return "".join(json.dumps({"sku": document_id, "price": i}) + "\n" for i in range(ROW_COUNT))


def main():
    files = {
        "na.csv": format_csv("NA"),
        "null.ndjson": format_ndjson("NULL"),
        "rounded.ndjson": format_ndjson("4.00638E+12"),
    }
    with start_single_node() as cluster:
        url, violations = cluster.urls[0], []
        for name, text in ({"null.csv": format_csv("NULL")} if CONTROL else files).items():
            create_index(url, name)
            exit_code, _ = run_load(
                cluster, write_file(cluster, name, text), name, "--id-field", "sku"
            )
            document_count = send_checked(url, "GET", f"/{name}/_count")["count"]
            if exit_code == 0 and document_count != ROW_COUNT:
                violations.append(f"{name}: exit code 0, {document_count} of {ROW_COUNT} rows")
        return "; ".join(violations) or None


run_reproduction(main)
