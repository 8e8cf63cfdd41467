// Runs the official OpenSearch JavaScript client against the cluster at CEDARLINE_URL.
import assert from 'node:assert/strict';
import process from 'node:process';
import { after, test } from 'node:test';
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
