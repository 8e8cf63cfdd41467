// Idempotency keys for @opensearch-project/opensearch:
//   new Client({ node, Transport: createIdempotentTransport(Transport) })
import { randomUUID } from 'node:crypto';

const KEY_HEADER = 'idempotency-key';
const BULK_PATH = /^\/?([^/?]+\/)?_bulk\/?(\?|$)/;
const OUTCOME_UNKNOWN = {
  type: 'outcome_unknown_exception',
  reason: 'a resend got status 429, but an earlier attempt may have been applied',
};

/** Returns a UUIDv7: the time and version replace the start of a random UUID. */
export function generateKey() {
  const time = Date.now().toString(16).padStart(12, '0');
  return `${time.slice(0, 8)}-${time.slice(8)}-7${randomUUID().slice(15)}`;
}

function addKey(options, clientHeaders) {
  const names = Object.keys({ ...clientHeaders, ...options?.headers });
  return names.some((name) => name.toLowerCase() === KEY_HEADER)
    ? options
    : { ...options, headers: { ...options?.headers, [KEY_HEADER]: generateKey() } };
}

/**
 * The bulk helper sends an item with status 429 again in a new request, under a new key. That could
 * write twice if an earlier attempt was applied.
 */
function markUnknownOutcomes({ body, meta }) {
  const isResentBulk = meta.attempts > 0 && BULK_PATH.test(meta.request.params.path);
  if (!isResentBulk || body?.errors === false || !Array.isArray(body?.items)) {
    return;
  }
  for (const item of body.items.flatMap(Object.values)) {
    if (item.status === 429) {
      item.status = 504;
      item.error = { ...OUTCOME_UNKNOWN };
    }
  }
}

/** The same holds for a caller that retries after status 429 for the whole request. */
function markUnknownRequest(error, result) {
  if (error && result.statusCode === 429 && result.meta.attempts > 0) {
    result.statusCode = 504;
    result.body = { error: { ...OUTCOME_UNKNOWN }, status: 504 };
    error.message = `${OUTCOME_UNKNOWN.type}: ${OUTCOME_UNKNOWN.reason}`;
  }
}

/** Returns a subclass of `Transport` that gives each request without a key its own dated key. */
export function createIdempotentTransport(Transport) {
  return class IdempotentTransport extends Transport {
    constructor(options) {
      // The event precedes both the callback and the promise of a request.
      const emit = (event, error, result) => {
        if (event === 'response') {
          markUnknownOutcomes(result);
          markUnknownRequest(error, result);
        }
        return options.emit(event, error, result);
      };
      super({ ...options, emit });
    }

    request(params, options, callback) {
      return typeof options === 'function'
        ? super.request(params, addKey({}, this.headers), options)
        : super.request(params, addKey(options, this.headers), callback);
    }
  };
}
