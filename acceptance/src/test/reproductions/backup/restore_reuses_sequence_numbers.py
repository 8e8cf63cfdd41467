"""O5, W10: two restores of a backup of a restored index start at the same `_seq_no`, with a correct
clock.

The `if_seq_no` of a lost write then matches another write. The control backs up an index that was
never restored.
"""

from operations_support import Deployment, call_api, call_checked, run_checked

from cluster import CONTROL, run_reproduction

RUNS_IN_CI = True


def main():
    with Deployment() as deployment:
        url = deployment.form_cluster(3)[0].url

        def replace_index(backup_name):
            call_checked(url, "DELETE", "/listings")
            run_checked("restore", deployment.directory / backup_name, "--url", url)

        call_checked(url, "PUT", "/listings/_doc/L1", {"price": 1})
        if not CONTROL:
            run_checked("backup", deployment.directory / "first", "--url", url)
            replace_index("first")
        run_checked("backup", deployment.directory / "second", "--url", url)

        replace_index("second")
        lost_writes = [
            call_checked(url, "PUT", "/listings/_doc/L1", {"price": price}) for price in (2, 3, 4)
        ]
        replace_index("second")
        later_write = call_checked(url, "PUT", "/listings/_doc/L1", {"price": 5})
        status, _ = call_api(
            url,
            "PUT",
            f"/listings/_doc/L1?if_seq_no={lost_writes[0]['_seq_no']}&if_primary_term=1",
            {"price": 6},
        )
        if later_write["_seq_no"] <= lost_writes[-1]["_seq_no"] or status != 409:
            return (
                f"the lost writes had _seq_no {[write['_seq_no'] for write in lost_writes]}, and "
                "the first write "
                f"after the restore has {later_write['_seq_no']}; the if_seq_no of a lost write "
                f"got {status}, "
                f"expected 409"
            )


run_reproduction(main)
