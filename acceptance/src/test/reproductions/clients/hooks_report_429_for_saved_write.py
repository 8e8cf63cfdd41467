"""C6: the Java and JavaScript hooks pass on a resend's 429 if it refuses the whole request, so a
caller that retries on 429 repeats a saved write under a new key.

A proxy loses the first response. Other uploads then hold the node's request memory, so it answers
the resend with 429. --control omits the uploads. It needs OPENSEARCH_JAVA_CLASSPATH and NODE_PATH.
"""

import contextlib
import os
import socket
import subprocess
import time
from pathlib import Path
from urllib.parse import urlsplit

from clients_support import (
    SUPPORT_DIRECTORY,
    find_java,
    read_classpath,
    read_feed,
    start_http_proxy,
)

from cluster import BASE_PORT, CONTROL, Cluster, run_reproduction, send_checked

PROGRAM = """
const { Client, Transport } = require('@opensearch-project/opensearch');
const [hookPath, ...nodes] = process.argv.slice(1);
import(hookPath).then(async ({ createIdempotentTransport }) => {
  const client = new Client({ nodes, Transport: createIdempotentTransport(Transport) });
  const request = { index: 'listings', id: 'javascript', body: { price: 1500 } };
  console.log(String((await client.index(request).catch((error) => error)).statusCode));
});
"""


def start_uploads(url: str) -> list[socket.socket]:
    """Starts uploads of decreasing size, each of which lacks its last byte."""
    uploads = []
    for exponent in range(22, 1, -1):
        for _ in range({22: 24, 16: 400}.get(exponent, 4)):
            length = 1 << exponent
            head = (
                "POST /listings/_bulk HTTP/1.1\r\nHost: 127.0.0.1\r\n"
                f"Content-Type: application/json\r\nContent-Length: {length}\r\n\r\n"
            )
            uploads.append(socket.create_connection(("127.0.0.1", urlsplit(url).port or 80)))
            with contextlib.suppress(ConnectionError):
                uploads[-1].sendall(head.encode() + b" " * (length - 1))
        time.sleep(0.02)
    return uploads


def main() -> str | None:
    uploads: list[socket.socket] = []
    answered_paths: set[str] = set()
    with Cluster(1, memory="1200mb", cores=2) as cluster:
        url = cluster.urls[0]

        def lose_first_response(_method: str, path: str) -> bool:
            if path in answered_paths:
                return True
            answered_paths.add(path)
            if not CONTROL:
                uploads.extend(start_uploads(url))
            return False

        send_checked(url, "PUT", "/listings", {"settings": {"number_of_replicas": 0}})
        send_checked(url, "PUT", "/_feed/audit", {"index": "listings"})
        proxy_urls = [start_http_proxy(BASE_PORT + i, url, lose_first_response) for i in (90, 91)]
        classpath = f"{read_classpath()}:{os.environ['OPENSEARCH_JAVA_CLASSPATH']}"
        hook_path = Path("client/javascript/cedarline-idempotency.mjs").resolve()
        commands = {
            "java": [find_java(), "-cp", classpath, str(SUPPORT_DIRECTORY / "HookedIndex.java")],
            "javascript": ["node", "-e", PROGRAM, str(hook_path)],
        }
        failures = []
        for name, command in commands.items():
            status = int(subprocess.check_output([*command, *proxy_urls], timeout=90))
            while uploads:
                uploads.pop().close()
            time.sleep(1)
            is_saved = any(event["id"] == name for event in read_feed(url, "audit"))
            print(f"{name}: status {status}, saved: {is_saved}")
            if status == 429 and is_saved:
                failures.append(f"the {name} hook reported 429 for a saved write")
        return "; ".join(failures) or None


run_reproduction(main)
