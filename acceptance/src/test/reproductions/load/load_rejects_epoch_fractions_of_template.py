"""C8, C14: `load` rejects every epoch second with a fraction, although the dynamic template for
such numbers gives the field the format `epoch_second`.

--control removes `match_mapping_type` from the template. --previous uses release 0.4.0.
"""

import json
import os
import sys

from connectors_support import write_file
from load_support import create_index, run_load

from cluster import CONTROL, run_reproduction, send_checked, start_single_node

EXECUTABLE = os.environ["CEDARLINE_0_4_0"] if "--previous" in sys.argv else "bin/cedarline"
TEMPLATE = {"match": "*_at", "mapping": {"type": "date", "format": "epoch_second"}}
if not CONTROL:
    TEMPLATE["match_mapping_type"] = "double"


def main():
    with start_single_node() as cluster:
        url = cluster.urls[0]
        create_index(url, "views", mappings={"dynamic_templates": [{"times": TEMPLATE}]})
        text = "".join(json.dumps({"seen_at": 1706695200.5 + n}) + "\n" for n in range(10))
        file = write_file(cluster, "views.ndjson", text)
        exit_code = run_load(cluster, url, file, "views", executable=EXECUTABLE)
        send_checked(url, "POST", "/views/_refresh")
        document_count = send_checked(url, "GET", "/views/_count")["count"]
        if document_count != 10:
            return f"exit code {exit_code}, and {document_count} documents for 10 valid rows"
        return None


run_reproduction(main)
