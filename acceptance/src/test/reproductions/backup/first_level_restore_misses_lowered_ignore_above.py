"""core-154: 0.2.0 indexes a keyword of 300 characters, and `ignore_above` is then lowered to 256.
The restore of its backup succeeds, and a search no longer finds the document.

--control leaves `ignore_above` unchanged.
"""

import os

from by_query_support import create_index, list_matching_ids
from operations_support import Deployment, call_checked, is_restore_refused, run_checked

from cluster import CONTROL, run_reproduction

URL_VALUE = "a" * 300
QUERY = {"term": {"url": URL_VALUE}}


def create_mappings(ignore_above):
    return {"properties": {"url": {"type": "keyword", "ignore_above": ignore_above}}}


def main():
    executable = os.environ["PREVIOUS_CEDARLINE"]
    with Deployment() as deployment:
        (source,) = deployment.form_cluster(1, executable=executable)
        create_index(source.url, "listings", create_mappings(1000))
        call_checked(source.url, "PUT", "/listings/_doc/L1?refresh=true", {"url": URL_VALUE})
        if not CONTROL:
            call_checked(source.url, "PUT", "/listings/_mapping", create_mappings(256))
        if not list_matching_ids(source.url, "listings", QUERY):
            raise RuntimeError("the source cluster does not find the document")
        directory = deployment.directory / "backup"
        run_checked("backup", directory, "--url", source.url, executable=executable)
        source.kill()
        (target,) = deployment.form_cluster(1, first_slot=1, directory_prefix="new-")
        if is_restore_refused(directory, target.url, "--accept-latest-mappings"):
            return None
        if not list_matching_ids(target.url, "listings", QUERY):
            return "restore succeeded, but a search that found the document no longer does"
        return None


run_reproduction(main)
