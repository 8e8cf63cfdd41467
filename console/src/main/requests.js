// Request rates and latencies of one node, from the change of its histograms between two scrapes.

import { fetchText } from './api.js';
import { Chart } from './chart.js';
import { formatCount, getElement } from './dom.js';

const BUCKET = /^cedarline_http_request_duration_seconds_bucket\{route="(.*)",le="(.*)"\} (.*)$/gm;

const KINDS = [
  { name: 'search', routes: /\/_(search|msearch|count)$/ },
  { name: 'write', routes: /^(PUT|POST|DELETE) .*\/_(doc|create|update|bulk)\b/ },
].map((kind) => ({ ...kind, chart: new Chart(`${kind.name}-chart`) }));

/** @typedef {Map<number, number>} Histogram cumulative counts by upper bound in milliseconds */

/**
 * The last scrape of each node, because a load balancer may alternate between them.
 *
 * @type {Map<string, {time: number, text: string}>}
 */
const scrapesByNode = new Map();

export async function updateRequests() {
  const scrape = { text: await fetchText('/_metrics'), time: performance.now() };
  const node = /^cedarline_node\{node="(.*)"\}/m.exec(scrape.text)?.[1] ?? '';
  const previous = scrapesByNode.get(node) ?? scrape;
  scrapesByNode.set(node, scrape);
  for (const { name, routes, chart } of KINDS) {
    const histogram = subtractHistograms(
      parseHistogram(scrape.text, routes),
      parseHistogram(previous.text, routes),
    );
    const rate = (1000 * (histogram.get(Infinity) ?? 0)) / Math.max(1, scrape.time - previous.time);
    getElement(`${name}-rate`).textContent = `${formatCount(rate)} requests/s on ${node}`;
    chart.addSample(
      new Map([
        ['p50', estimateQuantile(histogram, 0.5)],
        ['p99', estimateQuantile(histogram, 0.99)],
      ]),
    );
  }
}

/**
 * @param {string} text
 * @param {RegExp} routes
 */
function parseHistogram(text, routes) {
  /** @type {Histogram} */
  const histogram = new Map();
  for (const [, route, seconds, count] of text.matchAll(BUCKET)) {
    if (routes.test(route)) {
      const bound = seconds === '+Inf' ? Infinity : 1000 * Number(seconds);
      histogram.set(bound, (histogram.get(bound) ?? 0) + Number(count));
    }
  }
  return histogram;
}

/**
 * @param {Histogram} current
 * @param {Histogram} previous
 * @returns {Histogram} `current` itself if a count fell, because the node has restarted
 */
function subtractHistograms(current, previous) {
  const change = new Map(
    [...current].map(([bound, count]) => [bound, count - (previous.get(bound) ?? 0)]),
  );
  return [...change.values()].some((count) => count < 0) ? current : change;
}

/**
 * Interpolates within a bucket. Beyond the last finite bound, it returns that bound.
 *
 * @param {Histogram} histogram
 * @param {number} quantile
 */
function estimateQuantile(histogram, quantile) {
  const rank = quantile * (histogram.get(Infinity) ?? 0);
  if (rank === 0) {
    return null;
  }
  let [lowerBound, lowerCount] = [0, 0];
  for (const [bound, count] of histogram) {
    if (bound === Infinity) {
      break;
    }
    if (count >= rank) {
      return lowerBound + ((bound - lowerBound) * (rank - lowerCount)) / (count - lowerCount);
    }
    [lowerBound, lowerCount] = [bound, count];
  }
  return lowerBound;
}
