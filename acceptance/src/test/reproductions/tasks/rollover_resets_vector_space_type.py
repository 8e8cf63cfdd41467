"""operations-66 (H5): a rollover that changes only `method.parameters.m` of a vector field resets
the omitted `method.space_type`, so knn ranks by another distance.

--control repeats `space_type` in the rollover.
"""

from operations_support import Deployment, call_api, call_checked

from cluster import CONTROL, run_reproduction

RUNS_IN_CI = True
QUERY = {"query": {"knn": {"embedding": {"vector": [1, 0], "k": 1}}}}


def main():
    with Deployment() as deployment:
        url = deployment.form_cluster(1)[0].url
        method = {"name": "hnsw", "space_type": "cosinesimil", "parameters": {"m": 16}}
        field = {"type": "knn_vector", "dimension": 2, "method": method}
        mappings = {"properties": {"embedding": field}}
        call_checked(url, "PUT", "/listings", {"settings": {"knn": True}, "mappings": mappings})
        for document_id, vector in (("parallel", [10, 0]), ("orthogonal", [0, 1])):
            call_checked(
                url, "PUT", f"/listings/_doc/{document_id}?refresh=true", {"embedding": vector}
            )

        def find_nearest_id():
            return call_checked(url, "POST", "/listings/_search", QUERY)["hits"]["hits"][0]["_id"]

        expected_id = find_nearest_id()
        change = {"name": "hnsw", "parameters": {"m": 32}}
        if CONTROL:
            change["space_type"] = "cosinesimil"
        body = {"mappings": {"properties": {"embedding": {"method": change}}}}
        print("dry run:", call_api(url, "POST", "/listings/_rollover?dry_run=true", body))
        status, task = call_api(url, "POST", "/listings/_rollover?wait_for_completion=true", body)
        if status == 400 and not CONTROL:
            return None
        if not task.get("completed") or task.get("error"):
            raise RuntimeError(f"the rollover did not succeed: {task}")
        if (actual_id := find_nearest_id()) != expected_id:
            return (
                f"the nearest document is [{actual_id}] instead of [{expected_id}]; mappings: "
                f"{call_checked(url, 'GET', '/listings/_mapping')}"
            )


if __name__ == "__main__":
    run_reproduction(main)
