"""operations-143 (W23): the retry of a by-query task that ran during a backup finishes it only in a
trial copy, and reports success while the restored index keeps its matches.

The backup is first restored with `--as listings-trial`, and then under its own name. The request's
pattern matches both. --control restores the copy second.
"""

from by_query_support import count_documents, create_index, describe_counts
from operations_support import Deployment, call_api, run_checked, write_documents

from cluster import CONTROL, run_reproduction

RUNS_IN_CI = True
QUERY = {"term": {"seller": 42}}


def delete_listings(url, parameters=""):
    path = f"/listings-*/_delete_by_query?{parameters}"
    return call_api(url, "POST", path, {"query": QUERY}, {"Idempotency-Key": "ban-seller-42"})


def main():
    with Deployment() as deployment:
        (source,) = deployment.form_cluster(1)
        create_index(source.url, "listings-1")
        documents = ((f"L{number}", {"seller": 41 + number % 2}) for number in range(200))
        write_documents(source.url, "listings-1", documents)
        throttle = "wait_for_completion=false&scroll_size=10&requests_per_second=0.01"
        delete_listings(source.url, throttle)
        directory = deployment.directory / "backup"
        run_checked("backup", directory, "--url", source.url)
        source.kill()
        url = deployment.form_cluster(1, first_slot=1, directory_prefix="new-")[0].url
        restore_options = [["--as", "listings-trial"], []]
        for options in reversed(restore_options) if CONTROL else restore_options:
            print(run_checked("restore", directory, "--url", url, *options).splitlines()[-2:])
        status, response = delete_listings(url)
        counts = {
            index: count_documents(url, index, QUERY) for index in ("listings-1", "listings-trial")
        }
        print(status, describe_counts(response), counts)
        if status == 200 and counts["listings-1"]:
            return f"the retry got 200 with deleted={response['deleted']}; matches remain: {counts}"
    return None


run_reproduction(main)
