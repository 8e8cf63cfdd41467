"""clients-105 (C7, C8): a load sends 20.00 as 20.0 for a template, and the index is made strict
while that load is interrupted. The resumed load reports the saved rows as rejected, and the next
run writes them again.

--control leaves the index dynamic. CEDARLINE selects the loader.
"""

import os

from clients_support import read_feed, start_http_proxy
from load_support import create_index, run_load
from load_types_support import apply_proposal

from cluster import BASE_PORT, CONTROL, Cluster, run_reproduction, send_checked

ROW_COUNT = 10


def main() -> str | None:
    with Cluster(1, memory="1500mb", cores=2) as cluster:
        url, file = cluster.urls[0], cluster.directory / "listings.csv"
        loader = os.environ.get("CEDARLINE", "bin/cedarline")
        template = {"match_mapping_type": "double", "mapping": {"type": "double"}}
        create_index(url, "listings", mappings={"dynamic_templates": [{"decimals": template}]})
        file.write_text("_id,price\n" + "".join(f"L{i},{20 + i}.00\n" for i in range(ROW_COUNT)))
        proxy_url = start_http_proxy(BASE_PORT + 50, url, lambda _, path: "_bulk" not in path)
        arguments = [file, "listings", "--concurrency=1"]
        apply_proposal(cluster, url, *arguments, executable=loader)
        assert run_load(cluster, proxy_url, *arguments, "--retry-timeout=2s", executable=loader)
        if not CONTROL:
            send_checked(url, "PUT", "/listings/_mapping", {"dynamic": "strict"})
        exit_codes = [run_load(cluster, url, *arguments, executable=loader) for _ in range(2)]
        event_count = len(read_feed(url, "listings"))
        if event_count != ROW_COUNT or any(exit_codes):
            return f"exit codes {exit_codes}, and {event_count} events for {ROW_COUNT} rows"
        return None


run_reproduction(main)
