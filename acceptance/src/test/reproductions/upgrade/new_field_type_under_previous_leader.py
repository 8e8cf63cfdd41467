"""O8: while release 0.3.0 leads the metadata group, an upgraded node stores a field type of feature
level 3. Nodes of 0.3.0 then refuse all writes and searches of the index, also after a rollback.

--control adds a text field instead.
"""

import os

from operations_support import (
    CURRENT_EXECUTABLE,
    Deployment,
    call_api,
    call_checked,
    wait_for_green,
)

from cluster import CONTROL, run_reproduction


def find_leader_name(url):
    rows = call_checked(url, "GET", "/_cat/nodes?format=json")
    return next(row["name"] for row in rows if row["cluster_manager"] == "*")


def install_release(node, nodes, executable):
    node.stop()
    node.executable = executable
    node.start().wait_for_port()
    wait_for_green(nodes)


def main():
    previous_executable = os.environ["CEDARLINE_0_3_0"]
    with Deployment() as deployment:
        nodes = deployment.form_cluster(3, executable=previous_executable)
        call_checked(nodes[0].url, "PUT", "/listings/_doc/1", {"title": "sofa"})
        node = next(each for each in nodes if each.name != find_leader_name(each.url))
        install_release(node, nodes, CURRENT_EXECUTABLE)
        if find_leader_name(node.url) == node.name:
            raise RuntimeError("the upgraded node leads the metadata group")
        mappings = {"properties": {"name": {"type": "text" if CONTROL else "search_as_you_type"}}}
        mapping_status = call_api(node.url, "PUT", "/listings/_mapping", mappings)[0]
        install_release(node, nodes, previous_executable)
        for path, body in [("_doc/2", {"title": "table"}), ("_search", {})]:
            status, response = call_api(node.url, "POST", f"/listings/{path}", body)
            if status >= 300:
                reason = response["error"]["reason"]
                return f"_mapping got {mapping_status}, and then {path} got {status}: {reason}"


run_reproduction(main)
