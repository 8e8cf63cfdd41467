"""history-4 (W3, W6): a retry with a UUIDv7 key writes again after its index was deleted and
created again.

--control keeps the index.
"""

from history_support import create_uuid7

from cluster import CONTROL, Cluster, run_reproduction, send_checked, send_request

RUNS_IN_CI = True


def main() -> str | None:
    with Cluster(1, memory="1500mb", cores=2) as cluster:
        url = cluster.urls[0]
        request = url, "PUT", "/listings/_doc/L1", {}, {"Idempotency-Key": create_uuid7()}
        event_id = send_request(*request)[1]["_event_id"]
        if not CONTROL:
            send_checked(url, "DELETE", "/listings")
            send_checked(url, "PUT", "/listings")
        status, response = send_request(*request)
        if status < 300 and response["_event_id"] != event_id:
            return f"the retry got {status} with another event id"
        return None


run_reproduction(main)
