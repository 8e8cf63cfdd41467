// Runs the official OpenSearch JavaScript client against the cluster at CEDARLINE_URL.
import assert from 'node:assert/strict';
import { once } from 'node:events';
import net from 'node:net';
import process from 'node:process';
import { after, test } from 'node:test';
import { URL } from 'node:url';
import { promisify } from 'node:util';
import { Client } from '@opensearch-project/opensearch';

const client = new Client({
  node: process.env.CEDARLINE_URL,
  compression: 'gzip',
  suggestCompression: true,
});

after(() => client.close());

test('discovers all nodes by sniffing', async () => {
  const hosts = await promisify(client.transport.sniff).call(client.transport, {});
  assert.equal(hosts.length, 3);
});

test('indexes, updates, gets and deletes a document', async () => {
  const target = { index: 'edited', id: 'café/1' };
  const created = await client.index({ ...target, body: { title: 'Desk lamp', price: 20 } });
  assert.equal(created.body.result, 'created');
  await client.update({ ...target, body: { doc: { price: 15 } } });
  assert.deepEqual((await client.get(target)).body._source, { title: 'Desk lamp', price: 15 });
  await assert.rejects(client.create({ ...target, body: {} }), { statusCode: 409 });
  await client.delete(target);
  assert.equal((await client.exists(target)).body, false);
});

test('repeats a write with an idempotency key without doubling it', async () => {
  const request = { index: 'retried', body: { title: 'Sofa' } };
  const options = { headers: { 'Idempotency-Key': 'sofa-1' } };
  const original = await client.index(request, options);
  const retry = await client.index(request, options);
  assert.deepEqual(retry.body, original.body);
});

test('loads with the bulk helper and searches', async () => {
  const index = 'searched';
  const properties = { title: { type: 'text' }, price: { type: 'integer' } };
  await client.indices.create({
    index,
    body: { settings: { number_of_shards: 2 }, mappings: { properties } },
  });
  const listings = Array.from({ length: 500 }, (_, price) => ({
    title: price % 2 === 0 ? 'Red bicycle' : 'Blue sofa',
    price,
  }));
  const statistics = await client.helpers.bulk({
    datasource: [...listings, { price: 'cheap' }],
    flushBytes: 10_000,
    refreshOnCompletion: index,
    onDocument: () => ({ index: { _index: index } }),
  });
  assert.deepEqual([statistics.successful, statistics.failed], [500, 1]);

  const body = { query: { match: { title: 'bicycle' } }, sort: [{ price: 'desc' }], size: 2 };
  const response = await client.search({
    index,
    body: { ...body, aggs: { cheapest: { min: { field: 'price' } } } },
  });
  assert.equal(response.body.hits.total.value, 250);
  assert.equal(response.body.aggregations.cheapest.value, 0);
  assert.deepEqual(await client.helpers.search({ index, body }), [listings[498], listings[496]]);
});

/** Forwards connections to the cluster, and resets the first one in place of its response. */
async function startLossyProxy() {
  const target = new URL(process.env.CEDARLINE_URL);
  let connectionCount = 0;
  const server = net.createServer((socket) => {
    const upstream = net.connect(Number(target.port), target.hostname);
    socket.on('close', () => upstream.destroy()).on('error', () => upstream.destroy());
    socket.pipe(upstream);
    if (connectionCount++ === 0) {
      upstream.once('data', () => socket.resetAndDestroy());
    } else {
      upstream.pipe(socket);
    }
  });
  await once(server.listen(0, '127.0.0.1'), 'listening');
  return server;
}

for (const [index, headers, expectedCount] of [
  ['resent-with-key', { 'Idempotency-Key': 'lamp-1' }, 1],
  ['resent-without-key', {}, 2],
]) {
  test(`resends a write whose response is lost: ${index}`, async () => {
    const proxy = await startLossyProxy();
    const lossyClient = new Client({ node: `http://127.0.0.1:${proxy.address().port}` });
    try {
      await lossyClient.index({ index, refresh: true, body: { title: 'Lamp' } }, { headers });
    } finally {
      await lossyClient.close();
      proxy.close();
    }
    assert.equal((await client.count({ index })).body.count, expectedCount);
  });
}

test('reads every document with the scroll helper', async () => {
  const index = 'scrolled';
  const body = Array.from({ length: 25 }, (_, price) => [{ index: {} }, { price }]).flat();
  await client.bulk({ index, body, refresh: true });
  const prices = [];
  const search = { index, body: { size: 10, sort: ['price'] } };
  for await (const document of client.helpers.scrollDocuments(search)) {
    prices.push(document.price);
  }
  assert.deepEqual(prices, [...Array(25).keys()]);
});

test('answers the requests that surround a benchmark', async () => {
  const health = await client.cluster.health({ wait_for_nodes: '>=3', wait_for_status: 'green' });
  assert.equal(health.body.timed_out, false);
  assert.equal(Object.keys((await client.nodes.info({ node_id: '_all' })).body.nodes).length, 3);
  await client.indices.forcemerge({ index: '_all' });
  const statistics = await client.indices.stats({ index: '_all', metric: '_all' });
  assert.equal(statistics.body._all.total.merges.current, 0);
});
