"""search-40, W13: an integer that was mapped with coerce: true in an index of analysis version 1
refuses fractions after the upgrade from 0.4.0. --control uses analysis version 2.
"""

import os
import subprocess

from connectors_support import create_index

from cluster import CONTROL, Cluster, run_reproduction, send_checked, send_request, wait_until


def main():
    with Cluster(1, memory="1500mb", cores=2, executable=os.environ["CEDARLINE_0_4_0"]) as cluster:
        url = cluster.urls[0]
        properties = {"weight": {"type": "long", "coerce": True}}
        create_index(url, "parcels", properties, settings={"analysis_version": 2 if CONTROL else 1})
        send_checked(url, "PUT", "/parcels/_doc/1", {"weight": 2.5})
        cluster.launcher.terminate()
        cluster.launcher.wait(120)
        manifest = cluster.directory / "data" / "cluster.json"
        manifest.unlink(missing_ok=True)
        command = ["bin/cedarline", *cluster.launcher.args[1:]]
        cluster.launcher = subprocess.Popen(command, stdout=cluster.log, stderr=cluster.log)
        wait_until(manifest.exists, 120, "cluster.json")
        cluster.wait_for_green()
        status, body = send_request(url, "PUT", "/parcels/_doc/2", {"weight": 2.5})
        return f"{status}: {body['error']['reason']}" if status >= 300 else None


run_reproduction(main)
