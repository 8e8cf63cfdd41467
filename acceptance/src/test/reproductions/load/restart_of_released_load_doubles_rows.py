"""clients-2 (C7): --restart of a load by the previous release doubles rows under dynamic_templates.

--control runs both loads with this build.
"""

import os

from clients_support import run_load

from cluster import CONTROL, Cluster, run_reproduction, send_checked


def main():
    with Cluster(1, memory="1500mb", cores=2) as cluster:
        url, file = cluster.urls[0], cluster.directory / "listings.csv"
        template = {"ids": {"match": "*_id", "mapping": {"type": "keyword"}}}
        send_checked(url, "PUT", "/listings", {"mappings": {"dynamic_templates": [template]}})
        file.write_text("seller_id,title\n" + "".join(f"{1000 + row},lamp\n" for row in range(100)))
        first_executable = "bin/cedarline" if CONTROL else os.environ["PREVIOUS_CEDARLINE"]
        exit_code, output = run_load(cluster, url, file, "listings", executable=first_executable)
        if exit_code != 0:
            raise RuntimeError(f"the first load exited with {exit_code}: {output}")
        print(run_load(cluster, url, file, "listings", "--restart"))
        if (count := send_checked(url, "GET", "/listings/_count")["count"]) != 100:
            return f"100 rows gave {count} documents"


run_reproduction(main)
