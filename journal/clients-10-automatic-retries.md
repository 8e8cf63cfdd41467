# clients-10: the Java hook misses HttpClient's own resends

A model tester of the area `clients` found it, with `setAutomaticRetriesDisabled(false)`. It is open, and no fix was built.
Expected to fail: `clients/java_hook_misses_automatic_retries.py`.

`IdempotentTransport` counts response consumers. HttpClient's `AsyncHttpRequestRetryExec` discards a response that it retries without calling the
consumer, and counts attempts in its `Scope`, which the consumer does not get. So wrapping the consumer would not help.

An interceptor after `ChainElement.RETRY` sees every attempt, but must be added before the client is built, and the hook receives a finished
transport. A fix therefore needs a factory that takes the builder. A transport from elsewhere would have to report every item's 429 as unknown.
