// Usage: write.js URL INDEX OPERATION USES_HOOK. OfficialClientRetryIT describes the operations.
import process from 'node:process';
import { Client, Transport } from '@opensearch-project/opensearch';
import { createIdempotentTransport } from './cedarline-idempotency.mjs';

const [node, index, operation, usesHook] = process.argv.slice(2);
const client = new Client({
  node,
  Transport: usesHook === 'true' ? createIdempotentTransport(Transport) : Transport,
});
const body = { title: 'Lamp' };

if (operation === 'BULK') {
  const action = { index: {} };
  await client.helpers.bulk({
    index,
    datasource: Array(4).fill(body),
    flushBytes: 2 * (JSON.stringify(action) + JSON.stringify(body)).length,
    concurrency: 1,
    wait: 1,
    onDocument: () => action,
    onDrop: ({ status }) => process.stdout.write(`failed ${status}\n`),
  });
} else if (operation === 'INDEX_WITH_KEY') {
  await client.index({ index, body }, { headers: { 'Idempotency-Key': 'own' } });
} else if (operation === 'INDEX_WITH_CLIENT_KEY') {
  await client.child({ headers: { 'Idempotency-Key': 'own' } }).index({ index, body });
} else if (operation === 'FAILING_INDEX') {
  await client
    .index({ index, body })
    .catch(({ statusCode }) => process.stdout.write(`failed ${statusCode}\n`));
} else {
  await client.index({ index, body });
}
await client.close();
