"""A2, A6: a stored user that has the name of a key in `api-keys.txt` decides whether that key may
run a by-query task.

The first admin's key is named `admin`. Once a user `admin` with the role `read` exists, that key's
`_update_by_query` gets a 403. --control gives the user another name. EXECUTABLE selects a release.
"""

import os

from by_query_support import create_index
from operations_support import CURRENT_EXECUTABLE, Deployment, call_api, call_checked
from writes_support import index_documents

from cluster import CONTROL, run_reproduction


def main():
    with Deployment() as deployment:
        deployment.enable_security(["n0"])
        executable = os.environ.get("EXECUTABLE", CURRENT_EXECUTABLE)
        (node,) = deployment.form_cluster(1, executable=executable)
        create_index(node.url, "listings")
        index_documents(node.url, "listings", {"L1": {"price": 1}})
        name = "viewer" if CONTROL else call_checked(node.url, "GET", "/_security/whoami")["name"]
        user = {"password": os.urandom(12).hex(), "roles": ["read"]}
        if call_api(node.url, "PUT", f"/_security/users/{name}", user)[0] != 200:
            return None
        body = {"doc": {"price": 2}}
        status, response = call_api(node.url, "POST", "/listings/_update_by_query", body)
        return None if status == 200 else f"the admin's key got {status} {response['error']}"


run_reproduction(main)
