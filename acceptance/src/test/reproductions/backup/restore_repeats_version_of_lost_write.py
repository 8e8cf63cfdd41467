"""J20 (F2): after a restore, the next edit of a document has the version of a write that the
backup lacks, so a mirror that uses external versions drops it.

--control omits the write after the backup.
"""

from operations_support import Deployment, call_checked, run_checked

from cluster import CONTROL, run_reproduction


def write_price(url, price):
    return call_checked(url, "PUT", "/listings/_doc/L1", {"price": price})["_version"]


def main():
    with Deployment() as deployment:
        (node,) = deployment.form_cluster(1)
        url, directory = node.url, deployment.directory / "backup"
        versions = [write_price(url, 1)]
        run_checked("backup", directory, "--url", url)
        if not CONTROL:
            versions.append(write_price(url, 2))
        call_checked(url, "DELETE", "/listings")
        run_checked("restore", directory, "--url", url)
        versions.append(write_price(url, 3))
        return (
            None if versions == sorted(set(versions)) else f"the edits have the versions {versions}"
        )


run_reproduction(main)
