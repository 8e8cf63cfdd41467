// The search box.

import { fetchJson } from './api.js';
import { createElement, formatCount, getControl, getElement } from './dom.js';

const MAX_FIELD_COUNT = 20;
const MAX_VALUE_LENGTH = 160;

/**
 * @typedef {{_id: string, _score: number | null, _source?: Record<string, unknown>}} Hit
 * @typedef {{took: number, hits: {total: {value: number, relation: string}, hits: Hit[]}}} SearchResponse
 */

/** Identifies the latest search, so that a slow response cannot replace a newer one. */
let searchCount = 0;

export async function runSearch() {
  const searchNumber = ++searchCount;
  getElement('hit-count').textContent = '';
  getElement('hits').replaceChildren();
  const index = getControl('search-index').value;
  if (index === '') {
    throw new Error('The cluster has no index.');
  }
  const body = `{"query":${createQuery(getControl('query').value.trim())}}`;
  /** @type {SearchResponse} */
  const { took, hits } = await fetchJson(`/${encodeURIComponent(index)}/_search`, body);
  if (searchNumber === searchCount) {
    const total = formatCount(hits.total.value) + (hits.total.relation === 'gte' ? '+' : '');
    getElement('hit-count').textContent = `${total} found in ${took} ms`;
    getElement('hits').replaceChildren(...hits.hits.map(createHit));
  }
}

/** @param {string} text */
function createQuery(text) {
  if (text.startsWith('{')) {
    return text;
  }
  return JSON.stringify(
    text === '' ? { match_all: {} } : { multi_match: { query: text, lenient: true } },
  );
}

/** @param {Hit} hit */
function createHit(hit) {
  const fields = Object.entries(hit._source ?? {})
    .slice(0, MAX_FIELD_COUNT)
    .map(([name, value]) =>
      createElement(
        'div',
        '',
        createElement('dt', '', name),
        createElement('dd', '', formatValue(value)),
      ),
    );
  const score = createElement('span', 'muted', `score ${hit._score?.toFixed(2)}`);
  return createElement(
    'li',
    '',
    createElement('div', 'title', createElement('h3', '', hit._id), score),
    createElement('dl', '', ...fields),
  );
}

/** @param {unknown} value */
function formatValue(value) {
  const text = typeof value === 'string' ? value : JSON.stringify(value);
  return text.length > MAX_VALUE_LENGTH ? `${text.slice(0, MAX_VALUE_LENGTH)}…` : text;
}
