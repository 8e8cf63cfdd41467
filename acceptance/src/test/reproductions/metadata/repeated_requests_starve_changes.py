"""F10, F15, H13: requests that change nothing make real changes of their index or consumer fail on
a healthy cluster.

Twice a second, CLIENT_COUNT (400) clients repeat the PUT of an existing consumer, or with --index
the creation of the existing index.
--control repeats the same requests for another index.
"""

import os
import random
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from operations_support import Deployment, call_api, call_checked, wait_for_green

from cluster import CONTROL, run_reproduction

CLIENT_COUNT = int(os.environ.get("CLIENT_COUNT", 400))
TIMEOUT = os.environ.get("CHANGE_TIMEOUT", "30s")
CHANGES = [
    ("PUT", "/listings/_settings", {"refresh_interval": "2s"}),
    ("POST", "/_feed/listings-feed/_pause", None),
    ("POST", "/_aliases", {"actions": [{"add": {"index": "listings", "alias": "shop"}}]}),
]


def main():
    with Deployment() as deployment:
        nodes = deployment.form_cluster(3)
        for index_name in ("listings", "other"):
            call_checked(
                nodes[0].url, "PUT", f"/{index_name}", {"settings": {"number_of_shards": 1}}
            )
            call_checked(nodes[0].url, "PUT", f"/_feed/{index_name}-feed", {"index": index_name})
        wait_for_green(nodes)
        index_name = "other" if CONTROL else "listings"
        request = (
            (f"/{index_name}", {})
            if "--index" in sys.argv
            else (f"/_feed/{index_name}-feed", {"index": index_name})
        )
        stopped = threading.Event()

        def repeat_request(number):
            request_count = 0
            while not stopped.wait(random.uniform(0, 1)):
                call_api(nodes[number % 3].url, "PUT", *request)
                request_count += 1
            return request_count

        def send_change(change):
            method, path, body = change
            start_seconds = time.monotonic()
            status, response = call_api(nodes[1].url, method, f"{path}?timeout={TIMEOUT}", body)
            result = (
                f"{method} {path}: {status} {response.get('error', {}).get('type', '')} "
                f"after {time.monotonic() - start_seconds:.2f} s"
            )
            print(result)
            return result if status >= 500 else None

        with ThreadPoolExecutor(CLIENT_COUNT + len(CHANGES)) as executor:
            request_counts = executor.map(repeat_request, range(CLIENT_COUNT))
            try:
                time.sleep(1)
                failures = list(filter(None, executor.map(send_change, CHANGES)))
            finally:
                stopped.set()
        print("repeated requests:", sum(request_counts))
        return "; ".join(failures)


run_reproduction(main)
