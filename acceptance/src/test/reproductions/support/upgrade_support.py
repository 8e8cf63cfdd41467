"""Steps of the scripts in which nodes run different releases."""

from operations_support import call_checked, wait_for_green
from placement_support import find_leader_name


def install_release(node, nodes, executable):
    node.stop()
    node.executable = executable
    node.start().wait_for_port()
    wait_for_green(nodes)


def move_leadership(nodes, index_name, targets):
    """Restarts the leader of index_name until one of the nodes in targets leads it."""
    for _ in range(8):
        name = find_leader_name(targets[0].url, index_name)
        leader = next(node for node in nodes if node.name == name)
        if leader in targets:
            return
        install_release(leader, nodes, leader.executable)
    raise RuntimeError(f"no node of {[node.name for node in targets]} leads {index_name}")


def switch_alias(url, alias):
    actions = [
        {"remove": {"index": "listings-1", "alias": alias}},
        {"add": {"index": "listings-2", "alias": alias}},
    ]
    call_checked(url, "POST", "/_aliases", {"actions": actions})
