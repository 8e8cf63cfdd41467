// A line chart of durations over the last two minutes.

import { createElement, formatDuration, getElement } from './dom.js';

const WINDOW_MILLIS = 120_000;

/** Samples further apart than this, as after a failed request, are not connected. */
const MAX_GAP_MILLIS = 10_000;

const [WIDTH, HEIGHT] = [420, 140];
const [LEFT, TOP, RIGHT, BOTTOM] = [56, 8, WIDTH - 4, HEIGHT - 20];

/** @type {import('./dom.js').Tone[]} */
const TONES = ['green', 'blue', 'purple', 'yellow', 'red', 'gray'];

/** @typedef {{time: number, values: Map<string, number | null>}} Sample */

export class Chart {
  /** @type {Sample[]} */
  #samples = [];
  #elementId;

  /** @param {string} elementId */
  constructor(elementId) {
    this.#elementId = elementId;
  }

  /** @param {Sample['values']} values milliseconds by series name; null leaves a gap */
  addSample(values) {
    const time = performance.now();
    this.#samples = [
      ...this.#samples.filter((sample) => time - sample.time <= WINDOW_MILLIS),
      { time, values },
    ];
    const maximum = roundUp(
      Math.max(1, ...this.#samples.flatMap((sample) => [...sample.values.values()].map(Number))),
    );
    const svg = createAxes(maximum);
    const legend = createElement('div', 'legend');
    [...values].forEach(([name, value], index) => {
      const tone = TONES[index % TONES.length];
      svg.append(createSvg('path', { class: tone, d: this.#tracePath(name, time, maximum) }));
      const label = `${name} ${value === null ? '–' : formatDuration(value)}`;
      legend.append(createElement('span', '', createElement('span', tone, '● '), label));
    });
    getElement(this.#elementId).replaceChildren(svg, legend);
  }

  /**
   * @param {string} name
   * @param {number} endTime
   * @param {number} maximum
   */
  #tracePath(name, endTime, maximum) {
    let path = '';
    let previousTime = -Infinity;
    for (const { time, values } of this.#samples) {
      const value = values.get(name) ?? null;
      if (value !== null) {
        const x = RIGHT - ((RIGHT - LEFT) * (endTime - time)) / WINDOW_MILLIS;
        const point = `${x.toFixed(1)} ${scaleY(value / maximum).toFixed(1)}`;
        path += time - previousTime > MAX_GAP_MILLIS ? `M${point}h0` : `L${point}`;
      }
      previousTime = value === null ? -Infinity : time;
    }
    return path;
  }
}

/** @param {number} fraction of the axis */
function scaleY(fraction) {
  return BOTTOM - (BOTTOM - TOP) * fraction;
}

/** @param {number} value at least 1 */
function roundUp(value) {
  const power = 10 ** Math.floor(Math.log10(value));
  return power * ([1, 2, 3, 4, 6].find((step) => step * power >= value) ?? 10);
}

/** @param {number} maximum */
function createAxes(maximum) {
  const svg = createSvg('svg', { viewBox: `0 0 ${WIDTH} ${HEIGHT}`, 'aria-hidden': 'true' });
  for (const fraction of [0, 0.5, 1]) {
    const y = scaleY(fraction);
    svg.append(
      createSvg('line', { x1: LEFT, x2: RIGHT, y1: y, y2: y }),
      createSvg(
        'text',
        { x: LEFT - 8, y: y + 4, 'text-anchor': 'end' },
        formatDuration(fraction * maximum),
      ),
    );
  }
  svg.append(
    createSvg('text', { x: LEFT, y: HEIGHT - 4 }, '2 min ago'),
    createSvg('text', { x: RIGHT, y: HEIGHT - 4, 'text-anchor': 'end' }, 'now'),
  );
  return svg;
}

/**
 * @param {string} tag
 * @param {Record<string, string | number>} attributes
 * @param {...string} text
 */
function createSvg(tag, attributes, ...text) {
  const element = document.createElementNS('http://www.w3.org/2000/svg', tag);
  for (const [name, value] of Object.entries(attributes)) {
    element.setAttribute(name, String(value));
  }
  element.append(...text);
  return element;
}
