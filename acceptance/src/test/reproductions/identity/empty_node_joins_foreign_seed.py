"""R2, R9, S1: a wiped node joins a foreign cluster that answers at only one of its seeds.

n0 is lost, and a new cluster of one node, with the default cluster name, gets its name and address.
n3 then restarts with an empty disk, while its seeds n1 and n2 run with a metadata leader. A race
decides, so the script makes several attempts. --control starts no foreign cluster.
"""

import os
import shutil

from operations_support import CURRENT_EXECUTABLE, Deployment, Server, call_api, call_checked

from cluster import CONTROL, run_reproduction, wait_until

ATTEMPT_COUNT = 6


def get_cluster_uuid(node: Server) -> str | None:
    return call_api(node.url, "GET", "/")[1].get("cluster_uuid")


def main() -> str | None:
    executable = os.environ.get("CEDARLINE", CURRENT_EXECUTABLE)
    with Deployment() as deployment:
        lost, member, _, wiped = deployment.form_cluster(4, executable=executable)
        call_checked(member.url, "PUT", "/listings/_doc/L1", {})
        uuids = [get_cluster_uuid(member)]
        lost.kill()
        if not CONTROL:
            foreign = deployment.form_cluster(1, directory_prefix="foreign-", executable=executable)
            uuids.append(get_cluster_uuid(foreign[0]))
        for attempt in range(1, ATTEMPT_COUNT + 1):
            wiped.kill()
            shutil.rmtree(wiped.data_directory)
            wiped.start().wait_for_port()
            wait_until(lambda: get_cluster_uuid(wiped) in uuids, 60, "join")
            if get_cluster_uuid(wiped) != uuids[0]:
                read_status = call_api(wiped.url, "GET", "/listings/_doc/L1")[0]
                write_status = call_api(wiped.url, "PUT", "/listings/_doc/L2", {})[0]
                member_status = call_api(member.url, "GET", "/listings/_doc/L2?timeout=5s")[0]
                return (
                    f"n3 joined the foreign cluster in attempt {attempt}: a saved document gets "
                    f"{read_status}; a write gets {write_status}, and its get on n1 {member_status}"
                )
        return None


run_reproduction(main)
