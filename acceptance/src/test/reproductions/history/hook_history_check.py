"""C5, C6: with the Python and JavaScript hooks, a bulk helper makes at most one event per item.

A proxy loses responses, and answers 429 for whole requests and for items, also after an attempt
that was applied. Items have no ids, and many are identical. --control omits the faults. Needs
opensearch-py in the interpreter, and @opensearch-project/opensearch in NODE_PATH.
"""

import collections
import http.client
import http.server
import json
import random
import subprocess
import sys
import threading
from urllib.parse import urlsplit

from clients_support import read_feed
from connectors_support import PROXY_PORT, create_index
from opensearchpy import OpenSearch, helpers
from search_support import join_failures

from cluster import CONTROL, run_reproduction, start_single_node

ITEM_COUNT, GROUP_SIZE = 6000, 3
REJECTION = {"status": 429, "error": {"type": "rejected_execution_exception", "reason": "full"}}
JAVASCRIPT_PROGRAM = """
const { Client, Transport } = require('@opensearch-project/opensearch');
const [node, itemCount, groupSize] = process.argv.slice(1);
import('./client/javascript/cedarline-idempotency.mjs').then(async (hook) => {
  const client = new Client({ node, Transport: hook.createIdempotentTransport(Transport) });
  const failedGroups = [];
  for (let first = 0; first < itemCount; first += 30) {
    const datasource = Array.from({ length: 30 }, (_, i) => ({
      group: Math.floor((first + i) / groupSize),
    }));
    await client.helpers
      .bulk({
        datasource,
        wait: 1,
        onDocument: () => ({ index: { _index: 'javascript' } }),
        onDrop: ({ document }) => failedGroups.push(document.group),
      })
      .catch(() => failedGroups.push(...datasource.map((document) => document.group)));
  }
  console.log(JSON.stringify(failedGroups));
});
"""
fault_counts = collections.Counter()


def start_faulty_proxy(target_url):
    class Handler(http.server.BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def do_POST(self):
            body = self.rfile.read(int(self.headers["Content-Length"]))
            faults = ["none", "lost response", "429 for items", "429 for the request"]
            (fault,) = ["none"] if CONTROL else random.choices(faults, [5, 3, 2, 1])
            fault_counts[fault] += 1
            if fault == "429 for the request":
                status, payload = 429, json.dumps(REJECTION).encode()
            elif fault == "429 for items":
                items = [{"index": REJECTION}] * (body.count(b"\n") // 2)
                status, payload = 200, json.dumps({"errors": True, "items": items}).encode()
            else:
                connection = http.client.HTTPConnection(urlsplit(target_url).netloc)
                connection.request("POST", self.path, body, dict(self.headers))
                response = connection.getresponse()
                status, payload = response.status, response.read()
                connection.close()
            if fault == "lost response":
                self.close_connection = True
                return
            self.send_response(status)
            self.send_header("Content-Type", "application/json")
            self.send_header("Content-Length", str(len(payload)))
            self.end_headers()
            self.wfile.write(payload)

        def log_message(self, *_):
            pass

    server = http.server.ThreadingHTTPServer(("127.0.0.1", PROXY_PORT), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return f"http://127.0.0.1:{PROXY_PORT}"


def write_with_python(url):
    """Returns the group of each item of a call that reported a failure."""
    sys.path.append("client/python")
    from cedarline_idempotency import IdempotentTransport

    client, failed_groups = OpenSearch(url, transport_class=IdempotentTransport), []
    for first in range(0, ITEM_COUNT, 30):
        groups = [number // GROUP_SIZE for number in range(first, first + 30)]
        _, errors = helpers.bulk(
            *(client, [{"_index": "python", "group": group} for group in groups]),
            max_retries=3,
            initial_backoff=0.001,
            raise_on_error=False,
            raise_on_exception=False,
        )
        failed_groups += groups if errors else []
    return failed_groups


def write_with_javascript(url):
    command = ["node", "-e", JAVASCRIPT_PROGRAM, url, str(ITEM_COUNT), str(GROUP_SIZE)]
    return json.loads(subprocess.check_output(command, timeout=150))


def main():
    violations = []
    with start_single_node() as cluster:
        url = cluster.urls[0]
        proxy_url = start_faulty_proxy(url)
        for index, write in (("python", write_with_python), ("javascript", write_with_javascript)):
            create_index(url, index)
            failure_counts = collections.Counter(write(proxy_url))
            counts = collections.Counter(event["after"]["group"] for event in read_feed(url, index))
            print(f"{index}: {counts.total()} events, {failure_counts.total()} failed items")
            violations += [
                f"{index}: {GROUP_SIZE} items of group {group} made {counts[group]} events"
                for group in range(ITEM_COUNT // GROUP_SIZE)
                if not GROUP_SIZE - failure_counts[group] <= counts[group] <= GROUP_SIZE
            ][:3]
    print(dict(fault_counts))
    return join_failures(violations)


run_reproduction(main)
