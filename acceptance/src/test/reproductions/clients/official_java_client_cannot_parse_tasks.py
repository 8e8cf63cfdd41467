"""C5: opensearch-java throws on the 200 responses of _tasks. --control makes other calls. Needs
OPENSEARCH_JAVA_CLASSPATH.
"""

import os
import subprocess

from clients_support import SUPPORT_DIRECTORY, find_java, read_classpath

from cluster import CONTROL, Cluster, run_reproduction, send_checked


def check_responses(url, task_id):
    output = subprocess.check_output(
        [
            find_java(),
            "-Xmx512m",
            "-cp",
            f"{read_classpath()}:{os.environ['OPENSEARCH_JAVA_CLASSPATH']}",
            SUPPORT_DIRECTORY / "TypedResponses.java",
            url,
            task_id,
            str(CONTROL),
        ],
        text=True,
        timeout=120,
    )
    return "; ".join(output.splitlines()) or None


def main():
    with Cluster(1, memory="1500mb", cores=2) as cluster:
        url = cluster.urls[0]
        send_checked(
            url, "PUT", "/listings", {"settings": {"number_of_shards": 1, "number_of_replicas": 0}}
        )
        task_id = send_checked(url, "POST", "/listings/_reshard", {"number_of_shards": 2})["task"]
        return check_responses(url, task_id)


if __name__ == "__main__":
    run_reproduction(main)
