"""Checks of deliveries and retries after a restore, or after an index is created again."""

import time

from operations_support import call_api, call_checked, run_checked

from cluster import wait_until

SOLE_SHARD_SETTINGS = {"number_of_shards": 1, "number_of_replicas": 0}


def wait_for_final_status(url, consumer_name):
    """Returns the consumer's status once it has failed or has no lag."""

    def find_final_status():
        status = call_checked(url, "GET", f"/_feed/{consumer_name}")
        return status if status["state"] == "failed" or status["lag_events"] == 0 else None

    time.sleep(1)
    return wait_until(find_final_status, 40, f"delivery or refusal by {consumer_name}")


def replace_by_restore(url, backup_directory):
    """Replaces the index listings and its consumer audit, and resumes that consumer."""
    call_checked(url, "DELETE", "/_feed/audit")
    call_checked(url, "DELETE", "/listings")
    run_checked("restore", backup_directory, "--url", url)
    call_checked(url, "POST", "/_feed/audit/_resume")


def send_keyed_write(url, key):
    """Returns (status, body) of one write to listings, which is a retry if key was used before."""
    return call_api(url, "PUT", "/listings/_doc/K1", {"price": 1}, {"Idempotency-Key": key})


def describe_repeated_write(url, key, first_response):
    """Retries the write with key, and returns a violation if that gives another event."""
    status, response = send_keyed_write(url, key)
    print(f"retry: {status} {response}")
    if status < 300 and response["_event_id"] != first_response["_event_id"]:
        return f"the retry got {status} with another event id"
    if status >= 500:
        raise RuntimeError(f"the retry got {status}")
    return None
