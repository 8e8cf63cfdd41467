// Builds elements. Strings always become text nodes, so no data is ever parsed as markup.

/** @typedef {'green' | 'yellow' | 'red' | 'blue' | 'purple' | 'gray'} Tone */

/** @param {string} id */
export function getElement(id) {
  const element = document.getElementById(id);
  if (element === null) {
    throw new Error(`the page has no element with id [${id}]`);
  }
  return element;
}

/** @param {string} id of an input or select element */
export function getControl(id) {
  return /** @type {HTMLInputElement} */ (getElement(id));
}

/**
 * @template {keyof HTMLElementTagNameMap} T
 * @param {T} tag
 * @param {string} className
 * @param {...(Node | string)} children
 */
export function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

/**
 * @param {Tone} tone
 * @param {string} text
 */
export function createBadge(tone, text) {
  return createElement('span', `badge ${tone}`, text);
}

/**
 * @param {string[]} headings
 * @param {(Node | string)[][]} rows
 * @param {string} emptyText replaces a table without rows
 */
export function createTable(headings, rows, emptyText) {
  if (rows.length === 0) {
    return createElement('p', 'muted', emptyText);
  }
  const headingCells = headings.map((heading) => createElement('th', '', heading));
  const bodyRows = rows.map((cells) => createElement('tr', '', ...cells.map(createCell)));
  return createElement(
    'table',
    '',
    createElement('thead', '', createElement('tr', '', ...headingCells)),
    createElement('tbody', '', ...bodyRows),
  );
}

/** @param {Node | string} content */
function createCell(content) {
  const cell = createElement('td', '', content);
  cell.title = cell.textContent ?? '';
  return cell;
}

/** @type {Map<string, symbol>} */
const latestUpdatesByPanelId = new Map();

/**
 * Runs `update`, and shows its failure in the panels that it fills until an update succeeds. Only
 * the outcome of the panel's latest update is shown.
 *
 * @param {string} panelId
 * @param {() => Promise<void>} update
 */
export async function updatePanel(panelId, update) {
  const updateId = Symbol();
  latestUpdatesByPanelId.set(panelId, updateId);
  let message = '';
  try {
    await update();
  } catch (error) {
    message = error instanceof Error ? error.message : String(error);
  }
  if (latestUpdatesByPanelId.get(panelId) !== updateId) {
    return;
  }
  for (const panel of document.querySelectorAll(`#${panelId}, [data-updated-with="${panelId}"]`)) {
    panel.querySelector('.error')?.replaceChildren(message);
    panel.classList.toggle('stale', message !== '');
  }
}

/** @param {number} count */
export function formatCount(count) {
  return Math.round(count).toLocaleString('en-US');
}

/** @param {number} millis */
export function formatDuration(millis) {
  const [divisor, unit] =
    millis < 1000 ? [1, 'ms'] : millis < 600_000 ? [1000, 's'] : [60_000, 'min'];
  return `${Number((millis / divisor).toPrecision(3))} ${unit}`;
}
