"""An idle node without TLS cuts off a large response although its client reads it at 8 MB/s (L5,
S1).

docs/overload.md disconnects only a client that needs over 10 s; this one needs 2.6 s. The response
is within its limit of 1/16 of the heap. The control reads a response below 1/32 of the heap in the
same time. With --tls the node uses TLS.
"""

import http.client
import json
import sys
import time
from urllib.parse import urlsplit

from limits_support import SecureClient

from cluster import CONTROL, NETWORK_ERRORS, Cluster, run_reproduction

USES_TLS = "--tls" in sys.argv
DOCUMENT_COUNT = 120 if CONTROL else 210
READ_SECONDS = 2.6


def read_paced(response, expected_byte_count):
    """Reads response evenly over READ_SECONDS, and returns the number of bytes that arrived."""
    byte_count, start_time = 0, time.monotonic()
    try:
        while chunk := response.read(65536):
            byte_count += len(chunk)
            time.sleep(
                max(
                    0,
                    start_time + READ_SECONDS * byte_count / expected_byte_count - time.monotonic(),
                )
            )
    except NETWORK_ERRORS:
        pass
    return byte_count


def main():
    with Cluster(1, memory="1200mb", cores=2, options=["--secure"] if USES_TLS else []) as cluster:
        client = SecureClient(cluster) if USES_TLS else None
        address = urlsplit(cluster.urls[0]).netloc

        def open_response(method, path, body):
            connection = (
                http.client.HTTPSConnection(address, context=client.context, timeout=30)
                if client
                else http.client.HTTPConnection(address, timeout=30)
            )
            connection.request(
                method,
                path,
                json.dumps(body),
                {
                    "Content-Type": "application/json",
                    **({"Authorization": client.admin} if client else {}),
                },
            )
            response = connection.getresponse()
            if response.status >= 300:
                raise RuntimeError(f"{method} {path}: {response.status} {response.read(200)}")
            return response

        for index in range(DOCUMENT_COUNT):
            open_response(
                "PUT", f"/listings/_doc/{index}", {"description": "oak table " * 10_000}
            ).read()
        truncated_count = 0
        for _ in range(5):
            response = open_response(
                "POST", "/listings/_mget", {"ids": list(range(DOCUMENT_COUNT))}
            )
            expected_byte_count = response.length
            byte_count = read_paced(response, expected_byte_count)
            print(f"received {byte_count} of {expected_byte_count} bytes")
            truncated_count += byte_count < expected_byte_count
        return f"{truncated_count} of 5 responses were cut off" if truncated_count else None


run_reproduction(main)
