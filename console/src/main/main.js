// Signs in if the node requires it, and then keeps each panel up to date.

import { ApiError, fetchJson, setCredentials } from './api.js';
import { updateConsumers } from './consumers.js';
import { getControl, getElement, updatePanel } from './dom.js';
import { updateEvents } from './events.js';
import { updateRequests } from './requests.js';
import { changePage, runSearch } from './search.js';
import { updateShards } from './shards.js';
import { updateTasks } from './tasks.js';

const POLL_INTERVAL_MILLIS = 2000;

/**
 * A panel has one request in flight, and none while the page is hidden.
 *
 * @param {string} panelId
 * @param {() => Promise<void>} update
 */
async function pollPanel(panelId, update) {
  if (!document.hidden) {
    await updatePanel(panelId, update);
  }
  setTimeout(() => pollPanel(panelId, update), POLL_INTERVAL_MILLIS);
}

/** @param {boolean} hasCredentials */
async function openDashboard(hasCredentials) {
  /** @type {{name: string, roles: string[]}} */
  const principal = await fetchJson('/_security/whoami');
  if (!getElement('dashboard').hidden) {
    return;
  }
  getElement('principal').textContent = hasCredentials
    ? `${principal.name} (${principal.roles.join(', ')})`
    : '';
  getElement('sign-out').hidden = !hasCredentials;
  getElement('sign-in').hidden = true;
  getElement('dashboard').hidden = false;
  pollPanel('tasks', updateTasks);
  pollPanel('consumers', updateConsumers);
  pollPanel('search-latency', updateRequests);
  await pollPanel('shards', updateShards);
  pollPanel('feed', updateEvents);
}

/**
 * @param {string} formId
 * @param {string} panelId
 * @param {() => Promise<void>} action
 */
function addSubmitHandler(formId, panelId, action) {
  getElement(formId).addEventListener('submit', (event) => {
    event.preventDefault();
    updatePanel(panelId, action);
  });
}

addSubmitHandler('sign-in', 'sign-in', () => {
  setCredentials(getControl('user').value, getControl('secret').value);
  getControl('secret').value = '';
  return openDashboard(true);
});
addSubmitHandler('search-form', 'search', runSearch);
getElement('previous-page').addEventListener('click', () =>
  updatePanel('search', () => changePage(-1)),
);
getElement('next-page').addEventListener('click', () => updatePanel('search', () => changePage(1)));
getElement('sign-out').addEventListener('click', () => location.reload());
getElement('feed-index').addEventListener('change', () => {
  getElement('events').replaceChildren();
  updatePanel('feed', updateEvents);
});

updatePanel('sign-in', () =>
  openDashboard(false).catch((error) => {
    getElement('sign-in').hidden = false;
    if (!(error instanceof ApiError && error.status === 401)) {
      throw error;
    }
  }),
);
