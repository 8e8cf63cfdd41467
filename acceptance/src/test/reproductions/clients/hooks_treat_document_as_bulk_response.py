"""C5: after a resend, the Python and JavaScript hooks take any response with a top-level `items`
array for a bulk response. `GET _source` returns the document itself, so the Python call raises
AttributeError, the Node.js process dies of an uncaught TypeError, and both change a stored 429.

The first of the client's two nodes is killed, so the client resends to the second. --control leaves
the hooks out. NODE_PATH must have @opensearch-project/opensearch 3.10.0.
"""

import json
import subprocess
import sys
from pathlib import Path

from opensearchpy import OpenSearch, Transport

from cluster import CONTROL, Cluster, run_reproduction, send_checked

DOCUMENTS = {
    "bundle": {"items": [{"sku": "L1", "note": None}]},
    "shipment": {"items": [{"carrier_response": {"status": 429}}]},
}
PROGRAM = """
const { Client, Transport } = require('@opensearch-project/opensearch');
const [hookPath, control, id, ...nodes] = process.argv.slice(1);
import(hookPath).then(async ({ createIdempotentTransport }) => {
  const client = new Client({
    nodes,
    Transport: control === 'True' ? Transport : createIdempotentTransport(Transport),
  });
  try {
    console.log(JSON.stringify((await client.getSource({ index: 'listings', id })).body));
  } catch (error) {
    console.log(JSON.stringify(`caught ${error}`));
  }
});
"""


def read_with_python(urls, document_id):
    sys.path.insert(0, "client/python")
    from cedarline_idempotency import IdempotentTransport

    transport = Transport if CONTROL else IdempotentTransport
    client = OpenSearch(urls, transport_class=transport, randomize_hosts=False)
    try:
        return client.get_source(index="listings", id=document_id)
    except AttributeError as error:
        return f"raised {error!r}"


def read_with_javascript(urls, document_id):
    hook_path = Path("client/javascript/cedarline-idempotency.mjs").resolve()
    command = ["node", "-e", PROGRAM, str(hook_path), str(CONTROL), document_id, *urls]
    result = subprocess.run(command, capture_output=True, text=True, timeout=60)
    if result.returncode == 0:
        return json.loads(result.stdout)
    errors = [line for line in result.stderr.splitlines() if "Error" in line]
    return f"the process exited with {result.returncode}: {errors[:1]}"


def main():
    with Cluster(3, memory="3gb", cores=3) as cluster:
        url = cluster.urls[1]
        send_checked(url, "PUT", "/listings", {"settings": {"number_of_shards": 1}})
        for document_id, document in DOCUMENTS.items():
            send_checked(url, "PUT", f"/listings/_doc/{document_id}", document)
        cluster.kill(cluster.nodes[0])
        violations = []
        for read_source in (read_with_python, read_with_javascript):
            for document_id, document in DOCUMENTS.items():
                source = read_source(cluster.urls[:2], document_id)
                print(f"{read_source.__name__}({document_id}): {source}")
                if source != document:
                    violations.append(f"{read_source.__name__}({document_id}): {source}")
        return "; ".join(violations) or None


run_reproduction(main)
