"""core-273 (docs/mappings.md#dynamic-mapping, W9): after a bad item with a new field, the next item
for its id is mapped later than the items that follow it. A later value decides the field's type,
and the valid item gets a 400.

--control omits the bad item. CEDARLINE selects the executable.
"""

import os

from writes_support import get_properties, send_bulk

from cluster import CONTROL, Cluster, run_reproduction, send_checked


def main() -> str | None:
    executable = os.environ.get("CEDARLINE", "bin/cedarline")
    with Cluster(1, memory="1500mb", cores=2, executable=executable) as cluster:
        url = cluster.urls[0]
        mappings = {"properties": {"stock": {"type": "long"}}}
        definition = {"settings": {"number_of_shards": 1}, "mappings": mappings}
        send_checked(url, "PUT", "/listings", definition)
        lines = [] if CONTROL else [{"index": {"_id": "1"}}, {"price": 19.99, "stock": "many"}]
        lines += [{"index": {"_id": "1"}}, {"price": 19.99, "stock": 3}]
        lines += [{"index": {"_id": "2"}}, {"price": 20, "stock": 1}]
        statuses = [item["status"] for item in send_bulk(url, "/listings/_bulk", lines)]
        field_type = get_properties(url, "listings")["price"]["type"]
    if statuses[-2:] != [201, 201] or field_type != "float":
        return f"the items got {statuses}, and price is a {field_type}, expected a float"
    return None


run_reproduction(main)
