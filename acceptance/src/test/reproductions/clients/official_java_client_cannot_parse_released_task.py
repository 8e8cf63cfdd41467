"""clients-21 (C5): opensearch-java cannot parse a task that 0.2.0 started.

--control makes other calls. Needs OPENSEARCH_JAVA_CLASSPATH.
"""

import os

from official_java_client_cannot_parse_tasks import check_responses
from operations_support import CURRENT_EXECUTABLE, Deployment, call_checked, wait_for_green

from cluster import run_reproduction


def main():
    with Deployment() as deployment:
        (node,) = deployment.form_cluster(1, executable=os.environ["PREVIOUS_CEDARLINE"])
        call_checked(node.url, "PUT", "/listings", {"settings": {"number_of_replicas": 0}})
        task = call_checked(node.url, "POST", "/listings/_reshard", {"number_of_shards": 2})
        node.stop()
        node.executable = CURRENT_EXECUTABLE
        wait_for_green([node.start()])
        return check_responses(node.url, task["task"])


run_reproduction(main)
