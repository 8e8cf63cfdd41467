"""O5, docs/backup.md: after `restore --as` and an alias switch, the retry of a lost write gets a
2xx and is not applied.

The control uses the other documented procedure: it deletes the index, and restores it under its own
name.
"""

from operations_support import Deployment, call_api, call_checked, read_feed, run_checked

from cluster import CONTROL, run_reproduction

RUNS_IN_CI = True


def main(restores_twice=False):
    with Deployment() as deployment:
        url = deployment.form_cluster(1)[0].url
        backup_directory = deployment.directory / "backup"
        call_checked(
            url,
            "PUT",
            "/listings-1",
            {"aliases": {"listings": {}}, "settings": {"number_of_replicas": 0}},
        )
        call_checked(url, "PUT", "/listings/_doc/L1", {"price": 100})
        run_checked("backup", backup_directory, "--url", url)
        lost_write = ("PUT", "/listings/_doc/L1", {"price": 200}, {"Idempotency-Key": "edit-2"})
        call_checked(url, *lost_write)
        if CONTROL:
            call_checked(url, "DELETE", "/listings-1")
            run_checked("restore", backup_directory, "--url", url)
        else:
            if restores_twice:
                run_checked("restore", backup_directory, "--url", url, "--as", "intermediate")
                backup_directory = deployment.directory / "second-backup"
                run_checked("backup", backup_directory, "--url", url, "--index", "intermediate")
            run_checked("restore", backup_directory, "--url", url, "--as", "listings-2")
            call_checked(
                url,
                "POST",
                "/_aliases",
                {
                    "actions": [
                        {"remove": {"index": "listings-1", "alias": "listings"}},
                        {"add": {"index": "listings-2", "alias": "listings"}},
                    ]
                },
            )
        call_checked(url, "PUT", "/_feed/pricing", {"index": "listings"})
        status, response = call_api(url, *lost_write)
        price = call_checked(url, "GET", "/listings/_doc/L1")["_source"]["price"]
        event_count = len(read_feed(url, "pricing")[0])
        if (price, event_count) != (200, 1):
            return (
                f"the retry got {status} from [{response.get('_index')}]; price is {price}, "
                "expected 200; "
                f"{event_count} events, expected 1"
            )


if __name__ == "__main__":
    run_reproduction(main)
