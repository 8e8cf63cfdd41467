"""J38 (A5): a node that missed a user's deletion and reaches no other node serves that user.

--control deletes the user while that node runs.
"""

from leads_support import SecureCluster, freeze_nodes

from cluster import CONTROL, run_reproduction, wait_until

PASSWORD = "old-test-password"
PATHS = ["/_cluster/health", "/_tasks", "/listings/_mapping?local=true"]
NAMES = ["listings", "n0", "n1"]


def main(refused_paths=PATHS[1:]):
    with SecureCluster() as cluster:

        def get_status(path):
            return cluster.send_request(2, "GET", path, login=f"alice:{PASSWORD}")[0]

        def delete_user():
            status, response = cluster.send_request(0, "DELETE", "/_security/users/alice")
            return status == 404 or response.get("acknowledged")

        user = {"password": PASSWORD, "roles": ["read", "monitor"]}
        cluster.send_request(0, "PUT", "/_security/users/alice", user)
        cluster.send_request(0, "PUT", "/listings", {})
        cluster.wait_for_green()
        wait_until(lambda: all(get_status(path) == 200 for path in PATHS), 30, "login of alice")
        if not CONTROL:
            cluster.kill(cluster.nodes[2])
        wait_until(delete_user, 90, "acknowledged deletion")
        with freeze_nodes(cluster.nodes[:2]):
            if not CONTROL:
                cluster.restart(cluster.nodes[2])
            wait_until(lambda: get_status("/"), 120, "open HTTP port of n2")
            if served_paths := [path for path in refused_paths if get_status(path) == 200]:
                return f"the deleted user gets 200 for {served_paths}"
            path = "/_cluster/health?level=indices"
            health = cluster.send_request(2, "GET", path, login=f"alice:{PASSWORD}")[1]
            if CONTROL and health["status"] == 401:
                return None
            if health["status"] != "red" or any(name in str(health) for name in NAMES):
                return f"the deleted user gets more than the status and counts: {health}"


if __name__ == "__main__":
    run_reproduction(main)
