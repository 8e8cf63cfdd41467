"""clients-106 (C8): a row is rejected for its type, a later row with its id is saved, and the load
is interrupted. Resumed with a corrected mapping, the earlier row overwrites the later, with exit
code 0.

--control resumes without the mapping. CEDARLINE selects the loader.
"""

import os

from clients_support import start_http_proxy
from load_support import create_index, run_load

from cluster import BASE_PORT, CONTROL, Cluster, run_reproduction, send_checked


def main() -> str | None:
    with Cluster(1, memory="1500mb", cores=2) as cluster:
        url, file = cluster.urls[0], cluster.directory / "listings.csv"
        loader = os.environ.get("CEDARLINE", "bin/cedarline")
        mappings = {"dynamic": False, "properties": {"status": {"type": "keyword"}}}
        create_index(url, "listings", mappings=mappings)
        file.write_text("_id,status,model\nL1,open,12b\nL2,open,7\nL3,open,8\nL1,sold,12\n")
        proxy_url = start_http_proxy(BASE_PORT + 50, url, lambda _, path: "_bulk" not in path)
        arguments = [file, "listings", "--concurrency=1"]
        assert run_load(cluster, proxy_url, *arguments, "--retry-timeout=2s", executable=loader)
        if not CONTROL:
            mappings = {"properties": {"model": {"type": "keyword"}}}
            send_checked(url, "PUT", "/listings/_mapping", mappings)
        exit_code = run_load(cluster, url, *arguments, executable=loader)
        source = send_checked(url, "GET", "/listings/_doc/L1")["_source"]
        if source["status"] != "sold":
            return f"exit code {exit_code}, and L1 is its earlier row {source}"
        return None


run_reproduction(main)
