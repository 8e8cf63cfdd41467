"""C10, lead L9: a load without ids that resumes from another state directory revives documents.

The load is killed in its third bulk, and ten documents of its first bulk are deleted. --control
resumes with the checkpoint.
"""

from clients_support import read_feed
from connectors_support import create_index, get_source, run_killed_load, run_load, write_file

from cluster import CONTROL, run_reproduction, send_checked, start_single_node

RUNS_IN_CI = True


def main():
    with start_single_node() as cluster:
        url = cluster.urls[0]
        create_index(url, "sales")
        file = write_file(cluster, "sales.csv", "number\n" + "".join(f"{n}\n" for n in range(500)))
        run_killed_load(cluster, file, "sales", 3, "--bulk-size", 100)
        deleted_ids = [event["id"] for event in read_feed(url, "sales")[:10]]
        for document_id in deleted_ids:
            send_checked(url, "DELETE", f"/sales/_doc/{document_id}")
        exit_code, _ = run_load(cluster, file, "sales", state="state" if CONTROL else "other")
        revived_count = sum(get_source(url, "sales", each) is not None for each in deleted_ids)
        summary = f"exit code {exit_code}; {revived_count} of 10 deleted documents exist again"
        print(summary)
        return summary if revived_count else None


run_reproduction(main)
