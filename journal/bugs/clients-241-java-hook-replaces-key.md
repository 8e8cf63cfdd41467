# clients-241: the Java hook replaced the caller's key

A model tester found it on real processes. Two calls with one key made two events if the key was in a generic request's headers or in the transport's default headers. Release 0.4.0 has it.

- **Cause:** the hook looked for a key only in the `TransportOptions`, and its own then overrode the default header. opensearch-java 3.11.1 does not send the headers of a generic request at all.
- **Fix:** the hook sends the first key that it finds in the options, the request and the default headers. No public API shows the last, so `TransportInternals` reads them by reflection.
- **What failed:** repeating a default header's key in the options sent it twice if its name was in lower case.
- **Tests:** `OfficialClientRetryIT.theKeyOfAClientTakesPrecedence`, now also for Java, and `clients/java_hook_replaces_own_key.py`.
- **Cost:** one reflective read for each request. With a library version whose private field differs, a default header is overridden as before.
