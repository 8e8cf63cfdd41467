# clients-17: The JavaScript hook replaces the key of a child client

- **Found by** a model tester of the area `clients`: a repeated call on `client.child({headers})` with a key made two events.
- **Cause.** The hook checked only the request's headers, which override the transport's. The Python hook had the same mistake.
- **Fix.** Both also check the client's headers.
- **Test.** `OfficialClientRetryIT.theKeyOfAClientTakesPrecedence` fails for both languages without the fix.
  `clients/javascript_hook_replaces_key_of_child_client.py` passes.
- **Cost.** Such a client sends one key with all its requests, as it does without the hook.
- **Not examined.** A key in `setDefaultHeaders` of the Java transport's builder. No attempt failed.
