"""R13: the drain of a dead node that held the only replica of a shard waits indefinitely, and gives
no reason.

The control gives the index the default number of replicas.
"""

from operations_support import Deployment, call_api, call_checked, wait_for_green

from cluster import CONTROL, run_reproduction, wait_until


def main():
    with Deployment() as deployment:
        nodes = deployment.form_cluster(4)
        url = nodes[0].url
        call_checked(
            url,
            "PUT",
            "/drafts",
            {"settings": {"number_of_shards": 8, "number_of_replicas": 2 if CONTROL else 0}},
        )
        wait_for_green(nodes)
        nodes[3].kill()
        if call_api(url, "POST", "/_nodes/n3/_drain")[0] == 409:
            return None

        def is_completed_or_explained():
            status = call_checked(url, "GET", "/_nodes/n3/_drain")
            return status["completed"] or "problem" in status

        try:
            wait_until(is_completed_or_explained, 45, "completion or problem")
        except TimeoutError:
            return (
                "after 45 s, the status of the drain is "
                f"{call_checked(url, 'GET', '/_nodes/n3/_drain')}"
            )


run_reproduction(main)
