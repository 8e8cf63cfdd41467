// Running and recent reshards, rollovers and repairs.

import { fetchJson } from './api.js';
import { createBadge, createElement, getElement } from './dom.js';

const MAX_COMPLETED_COUNT = 10;

/**
 * @typedef {object} Task
 * @property {boolean} completed
 * @property {{action: string, index: string, start_time_in_millis: number}} task
 * @property {{phase: string, percent: number, completed_shards: number, total_shards: number}} progress
 * @property {{reason: string}} [error]
 */

export async function updateTasks() {
  /** @type {{tasks: Task[]}} */
  const { tasks } = await fetchJson('/_tasks');
  tasks.sort((left, right) => right.task.start_time_in_millis - left.task.start_time_in_millis);
  const items = [
    ...tasks.filter((task) => !task.completed),
    ...tasks.filter((task) => task.completed).slice(0, MAX_COMPLETED_COUNT),
  ].map(createTask);
  getElement('task-list').replaceChildren(
    ...(items.length > 0 ? items : [createElement('p', 'muted', 'No tasks.')]),
  );
}

/** @param {Task} task */
function createTask({ completed, task, progress, error }) {
  const badge = completed
    ? createBadge('green', 'completed')
    : createBadge('blue', `${progress.percent}%`);
  const item = createElement(
    'div',
    'task',
    createElement(
      'div',
      'title',
      `${task.action} ${task.index}`,
      error ? createBadge('red', 'failed') : badge,
    ),
  );
  if (!completed) {
    item.append(
      Object.assign(createElement('progress', ''), { max: 100, value: progress.percent }),
    );
  }
  const details = completed
    ? `started ${new Date(task.start_time_in_millis).toLocaleString()}`
    : `${progress.phase}: ${progress.completed_shards} of ${progress.total_shards} shards`;
  item.append(createElement('p', 'muted', error?.reason ?? details));
  return item;
}
