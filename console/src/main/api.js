// Requests to the node that served the page. Credentials stay in this module's memory.

// Also for signing in, because a busy node takes seconds to hash a password.
const ACTION_TIMEOUT_MILLIS = 35_000;
// Exceeds the time for which a health request waits for other nodes.
const POLL_TIMEOUT_MILLIS = 8000;

let authorization = '';

export class ApiError extends Error {
  /**
   * @param {number} status
   * @param {string} reason
   */
  constructor(status, reason) {
    super(reason);
    this.status = status;
  }
}

/**
 * @param {string} user empty if `secret` is an API key
 * @param {string} secret
 */
export function setCredentials(user, secret) {
  const bytes = new TextEncoder().encode(`${user}:${secret}`);
  authorization =
    user === '' ? `ApiKey ${secret.trim()}` : `Basic ${btoa(String.fromCodePoint(...bytes))}`;
}

/**
 * @param {string} path
 * @param {string} [json] makes the request a POST
 */
export async function fetchText(path, json) {
  const isPoll = json === undefined && !path.startsWith('/_security/');
  const response = await fetch(path, {
    method: json === undefined ? 'GET' : 'POST',
    body: json,
    headers: { 'content-type': 'application/json', ...(authorization && { authorization }) },
    // With any other value, a 401 opens the browser's own password prompt.
    credentials: 'omit',
    cache: 'no-store',
    signal: AbortSignal.timeout(isPoll ? POLL_TIMEOUT_MILLIS : ACTION_TIMEOUT_MILLIS),
  }).catch((cause) => {
    throw new Error(`The node at ${location.host} does not answer.`, { cause });
  });
  const text = await response.text();
  if (!response.ok) {
    const isJson = response.headers.get('content-type')?.startsWith('application/json');
    const reason = isJson ? JSON.parse(text).error?.reason : undefined;
    throw new ApiError(response.status, reason ?? `${path} returned status ${response.status}`);
  }
  return text;
}

/**
 * @param {string} path
 * @param {string} [json] makes the request a POST
 */
export async function fetchJson(path, json) {
  return JSON.parse(await fetchText(path, json), keepLargeInteger);
}

/**
 * Returns the digits of an integer that a JavaScript number would round.
 *
 * @param {string} _key
 * @param {unknown} value
 * @param {{source?: string}} [context]
 */
function keepLargeInteger(_key, value, context) {
  return Number.isInteger(value) && !Number.isSafeInteger(value)
    ? (context?.source ?? value)
    : value;
}
