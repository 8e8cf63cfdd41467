"""O5: a retry of a write that an `--as` copy lacks is applied "through an alias that has moved from
the source to its restore". After one backup and restore of both indices, it gets its first answer
instead, and the alias's index stays without the write.

--control omits the second backup and restore.
"""

from operations_support import Deployment, call_api, call_checked, run_checked

from cluster import CONTROL, run_reproduction

WRITE = ("PUT", "/listings/_doc/K1", {"price": 1}, {"Idempotency-Key": "edit-1"})


def main(restores_source=False, form_source=Deployment.form_cluster):
    with Deployment() as deployment:
        source = form_source(deployment, 1)[0]
        url, first, second = (
            source.url,
            deployment.directory / "first",
            deployment.directory / "second",
        )
        call_checked(url, "PUT", "/listings-1", {"aliases": {"listings": {}}})
        if restores_source:
            run_checked("backup", deployment.directory / "initial", "--url", url)
            call_checked(url, "DELETE", "/listings-1")
            run_checked("restore", deployment.directory / "initial", "--url", url)
        run_checked("backup", first, "--url", url)
        run_checked("restore", first, "--url", url, "--as", "listings-2")
        call_checked(url, *WRITE)
        if not CONTROL:
            run_checked("backup", second, "--url", url)
            source.kill()
            url = deployment.form_cluster(1, first_slot=1, directory_prefix="new-")[0].url
            run_checked("restore", second, "--url", url)
        actions = [
            {"remove": {"index": "listings-1", "alias": "listings"}},
            {"add": {"index": "listings-2", "alias": "listings"}},
        ]
        call_checked(url, "POST", "/_aliases", {"actions": actions})
        status, response = call_api(url, *WRITE)
        if (get_status := call_api(url, "GET", "/listings/_doc/K1")[0]) != 200:
            return (
                f"the retry got {status} from index {response.get('_index')}, and a get through "
                f"the alias {get_status}"
            )
    return None


if __name__ == "__main__":
    run_reproduction(main)
