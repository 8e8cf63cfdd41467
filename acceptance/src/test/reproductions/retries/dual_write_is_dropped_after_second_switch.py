"""retries-13 (W1, W3, H11): after an alias returns and leaves again, the retry of a saved dual
write gets 422, and the first attempt of another gets a 2xx but is not applied.

Both keys went to v1 while the alias named v2. L1 has another body in each index, and went through
the alias first. The key of L2 must be refused. --control omits the return and the second switch.
"""

from history_support import create_uuid7, is_ambiguous
from operations_support import Deployment, call_api, call_checked

from cluster import CONTROL, run_reproduction

RUNS_IN_CI = True


def move_alias(url: str, source: str, target: str) -> None:
    actions = [
        {"remove": {"index": source, "alias": "listings"}},
        {"add": {"index": target, "alias": "listings"}},
    ]
    call_checked(url, "POST", "/_aliases", {"actions": actions})


def main() -> str | None:
    with Deployment() as deployment:
        url = deployment.form_cluster(1)[0].url
        call_checked(url, "PUT", "/v1", {"aliases": {"listings": {}}})
        call_checked(url, "PUT", "/v2")
        move_alias(url, "v1", "v2")
        first_headers, second_headers = ({"Idempotency-Key": create_uuid7()} for _ in range(2))
        call_checked(url, "PUT", "/listings/_doc/L1", {"cents": 100}, first_headers)
        call_checked(url, "PUT", "/v1/_doc/L1", {"price": 1}, first_headers)
        call_checked(url, "PUT", "/v1/_doc/L2", {"price": 1}, second_headers)
        if not CONTROL:
            move_alias(url, "v2", "v1")
            move_alias(url, "v1", "v2")
        retry_status = call_api(url, "PUT", "/listings/_doc/L1", {"cents": 100}, first_headers)[0]
        write = call_api(url, "PUT", "/listings/_doc/L2", {"price": 1}, second_headers)
        get_status = call_api(url, "GET", "/listings/_doc/L2")[0]
        if (retry_status, get_status) != (201, 404) or not is_ambiguous(write):
            return (
                f"the retry of a saved write got {retry_status}; a first write got {write[0]},"
                f" and its get {get_status}"
            )
    return None


if __name__ == "__main__":
    run_reproduction(main)
