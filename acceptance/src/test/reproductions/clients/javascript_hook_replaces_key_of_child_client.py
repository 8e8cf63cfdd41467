"""B2, C5: the JavaScript hook replaces the Idempotency-Key of client.child({headers}), so a keyed
retry writes twice.

--control leaves the hook out. NODE_PATH must have @opensearch-project/opensearch 3.10.0.
"""

import subprocess
from pathlib import Path

from clients_support import read_feed

from cluster import CONTROL, Cluster, run_reproduction, send_checked

PROGRAM = """
const { Client, Transport } = require('@opensearch-project/opensearch');
const [node, hookPath, control] = process.argv.slice(1);
import(hookPath).then(async ({ createIdempotentTransport, generateKey }) => {
  const client = new Client({
    node,
    Transport: control === 'True' ? Transport : createIdempotentTransport(Transport),
  });
  const editClient = client.child({ headers: { 'Idempotency-Key': generateKey() } });
  for (let attempt = 0; attempt < 2; attempt++) {
    await editClient.index({ index: 'listings', id: 'L1', body: { price: 1500 } });
  }
});
"""


def main():
    with Cluster(1, memory="1500mb", cores=2) as cluster:
        url = cluster.urls[0]
        send_checked(
            url, "PUT", "/listings", {"settings": {"number_of_shards": 1, "number_of_replicas": 0}}
        )
        send_checked(url, "PUT", "/_feed/audit", {"index": "listings"})
        hook_path = Path("client/javascript/cedarline-idempotency.mjs").resolve()
        subprocess.run(
            ["node", "-e", PROGRAM, url, str(hook_path), str(CONTROL)], check=True, timeout=60
        )
        keys = [event["idempotency_key"] for event in read_feed(url, "audit")]
        return (
            None if len(keys) == 1 else f"two calls with one key made events with the keys {keys}"
        )


run_reproduction(main)
