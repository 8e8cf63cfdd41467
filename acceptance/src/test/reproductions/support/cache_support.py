"""Functions that the reproductions of the result cache and of term statistics share."""

import time

from cluster import read_metric, send_checked

LEASE_SECONDS = 1.7


def count_maintained_hits(url):
    return int(read_metric(url, "cedarline_search_cache_maintained_hits_total"))


def get_epoch(url, index):
    return send_checked(url, "GET", f"/{index}/_term_statistics")["epoch"]


def begin_epoch(url, index):
    send_checked(url, "POST", f"/{index}/_term_statistics/_refresh")
    epoch = get_epoch(url, index)
    if epoch is None:
        raise RuntimeError(f"index {index} has no epoch after _term_statistics/_refresh")
    return epoch


def search_hits(url, index, body, uses_cache=True):
    parameters = "" if uses_cache else "?request_cache=false"
    return send_checked(url, "POST", f"/{index}/_search{parameters}", body)["hits"]["hits"]


def wait_for_lease_end():
    """After this call, only a maintained result can predate the writes before it."""
    time.sleep(LEASE_SECONDS + 0.5)
