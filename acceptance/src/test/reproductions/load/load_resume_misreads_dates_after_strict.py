"""clients-104 (C8): a template maps a load's dates, and the index is made strict while that load is
interrupted. The resumed load sends 20240131 unconverted, which is a time in 1970, and exits with 0.

--control leaves the index dynamic. CEDARLINE selects the loader.
"""

import os

from clients_support import start_http_proxy
from load_support import create_index, run_load
from load_types_support import apply_proposal

from cluster import BASE_PORT, CONTROL, Cluster, run_reproduction, send_checked

ROW_COUNT = 100


def main() -> str | None:
    with Cluster(1, memory="1500mb", cores=2) as cluster:
        url, file = cluster.urls[0], cluster.directory / "listings.csv"
        loader = os.environ.get("CEDARLINE", "bin/cedarline")
        mapping = {"type": "date", "format": "yyyy-MM-dd HH:mm:ss||yyyy-MM-dd||epoch_millis"}
        template = {"match_mapping_type": "date", "mapping": mapping}
        create_index(url, "listings", mappings={"dynamic_templates": [{"dates": template}]})
        file.write_text("_id,listed\n" + "".join(f"L{i},20240131\n" for i in range(ROW_COUNT)))
        proxy_url = start_http_proxy(BASE_PORT + 50, url, lambda _, path: "_bulk" not in path)
        options = ["--date-format=yyyyMMdd", "--concurrency=1", "--bulk-size=10"]
        arguments = [file, "listings", *options]
        apply_proposal(cluster, url, *arguments, executable=loader)
        assert run_load(cluster, proxy_url, *arguments, "--retry-timeout=2s", executable=loader)
        if not CONTROL:
            send_checked(url, "PUT", "/listings/_mapping", {"dynamic": "strict"})
        exit_code = run_load(cluster, url, *arguments, executable=loader)
        query = {"query": {"range": {"listed": {"lt": "1971-01-01"}}}}
        if count := send_checked(url, "POST", "/listings/_count", query)["count"]:
            return f"exit code {exit_code}, and {count} of {ROW_COUNT} dates are in 1970"
        return None


run_reproduction(main)
