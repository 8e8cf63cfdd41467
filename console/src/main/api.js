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
  if (user !== '') {
    const bytes = new TextEncoder().encode(`${user}:${secret}`);
    authorization = `Basic ${btoa(String.fromCodePoint(...bytes))}`;
    return;
  }
  const codePoint = /[^ -~]/u.exec(secret.trim())?.[0].codePointAt(0);
  if (codePoint !== undefined) {
    const digits = codePoint.toString(16).toUpperCase().padStart(4, '0');
    throw new Error(`The API key has the character U+${digits}, which is not printable ASCII.`);
  }
  authorization = `ApiKey ${secret.trim()}`;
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

/** @param {string} path */
export async function fetchJson(path) {
  return JSON.parse(await fetchText(path));
}
