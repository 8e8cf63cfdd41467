"""clients-122 (C8): a column of 20240115 is mapped as a date while its load is interrupted. The
resumed load exits with 0, and its dates are in 1970.

--control maps the column before the first run. CEDARLINE selects the loader.
"""

import os

from clients_support import start_http_proxy
from load_support import create_index, run_load
from load_types_support import resume_or_restart

from cluster import BASE_PORT, CONTROL, Cluster, run_reproduction, send_checked


def main() -> str | None:
    with Cluster(1, memory="1500mb", cores=2) as cluster:
        url, loader = cluster.urls[0], os.environ.get("CEDARLINE", "bin/cedarline")
        create_index(url, "listings", mappings={"dynamic": False})
        file = cluster.directory / "listings.csv"
        file.write_text("listed\n" + "".join(f"202401{day}\n" for day in range(10, 16)))
        mappings = {"properties": {"listed": {"type": "date"}}}
        if CONTROL:
            send_checked(url, "PUT", "/listings/_mapping", mappings)
        proxy_url = start_http_proxy(BASE_PORT + 50, url, lambda _, path: "_bulk" not in path)
        arguments = [file, "listings", "--concurrency=1", "--bulk-size=2"]
        assert run_load(cluster, proxy_url, *arguments, "--retry-timeout=1s", executable=loader)
        send_checked(url, "PUT", "/listings/_mapping", mappings)
        assert resume_or_restart(cluster, url, *arguments, executable=loader) in (0, 3)
        query = {"query": {"range": {"listed": {"lte": "1971-01-01"}}}}
        hit_count = send_checked(url, "POST", "/listings/_count", query)["count"]
        return None if hit_count == 0 else f"{hit_count} dates are in 1970, expected 0"


run_reproduction(main)
