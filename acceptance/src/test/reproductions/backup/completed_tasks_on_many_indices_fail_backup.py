"""O2: the manifest grows with the completed keyed tasks times the square of their indices, so 200
small tasks on a pattern of 200 indices make `backup` of 200 documents run out of memory.

The command has a heap of 512 MB. --control omits the keys, so the backup holds no task.
"""

from concurrent.futures import ThreadPoolExecutor

from by_query_support import create_index
from operations_support import Deployment, call_api, call_checked, run_command

from cluster import CONTROL, run_reproduction

INDEX_COUNT = 200
TASK_COUNT = 200


def delete_listings(url, seller):
    headers = {} if CONTROL else {"Idempotency-Key": f"ban-seller-{seller}"}
    body = {"query": {"term": {"seller": seller}}}
    call_checked(url, "POST", "/listings-*/_delete_by_query", body, headers)


def check_retry(url):
    path = f"/listings-{INDEX_COUNT - 1:03}/_doc/L2"
    call_checked(url, "PUT", path, {"seller": 0})
    delete_listings(url, 0)
    if call_api(url, "GET", path)[0] != 200:
        return "the retry of a restored task deleted a later document"
    return None


def main():
    with Deployment() as deployment:
        (node,) = deployment.form_cluster(1)
        for number in range(INDEX_COUNT):
            index = f"listings-{number:03}"
            create_index(node.url, index, settings={"number_of_shards": 1})
            call_checked(node.url, "PUT", f"/{index}/_doc/L1", {"seller": -1})
        with ThreadPoolExecutor(4) as threads:
            list(threads.map(lambda seller: delete_listings(node.url, seller), range(TASK_COUNT)))
        directory = deployment.directory / "backup"
        exit_code, output = run_command("backup", directory, "--url", node.url)
        if exit_code == 0:
            print("manifest bytes:", (directory / "manifest.json").stat().st_size)
            node.kill()
            (target,) = deployment.form_cluster(1, first_slot=1, directory_prefix="new-")
            exit_code, output = run_command("restore", directory, "--url", target.url)
            if exit_code == 0 and not CONTROL:
                return check_retry(target.url)
        lines = [line for line in output.splitlines() if "####" not in line]
        return f"the command exits with {exit_code}: {lines[:3]}" if exit_code else None


run_reproduction(main)
