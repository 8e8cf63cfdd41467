// The live feed view. It reads the ends of the logs, and uses no consumer.

import { fetchJson } from './api.js';
import { createBadge, createElement, createTable, getControl, getElement } from './dom.js';

const OPERATION_TONES = /** @type {const} */ ({
  create: 'green',
  update: 'blue',
  delete: 'red',
  copy: 'gray',
  marker: 'purple',
});

/**
 * @typedef {object} FeedEvent
 * @property {string | null} id
 * @property {keyof OPERATION_TONES} op
 * @property {string} origin
 * @property {number} timestamp
 * @property {string | null} preview
 */

export async function updateEvents() {
  const index = getControl('feed-index').value;
  if (index === '') {
    getElement('events').replaceChildren(createElement('p', 'muted', 'The cluster has no index.'));
    return;
  }
  /** @type {{events: FeedEvent[], unavailable_shards: number}} */
  const sample = await fetchJson(`/${encodeURIComponent(index)}/_recent_events`);
  if (index !== getControl('feed-index').value) {
    return;
  }
  const headings = ['Time', 'Operation', 'Origin', 'Document', 'After'];
  const emptyText = sample.unavailable_shards > 0 ? 'No events were read.' : 'No retained events.';
  getElement('events').replaceChildren(
    createTable(headings, sample.events.map(createRow), emptyText),
  );
  if (sample.unavailable_shards > 0) {
    throw new Error(`Shards that did not answer: ${sample.unavailable_shards}.`);
  }
}

/** @param {FeedEvent} event */
function createRow(event) {
  return [
    new Date(event.timestamp).toLocaleTimeString('en-GB'),
    createBadge(OPERATION_TONES[event.op], event.op),
    event.origin,
    event.id ?? '',
    createElement('code', '', event.preview ?? ''),
  ];
}
