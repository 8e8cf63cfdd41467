# search-10: first id loop fails on two pages

Found by a model tester of search, on real processes. **Open**. The fix of [J14](J14-retried-last-scroll-page.md) caused it, and stays: a refusal is better than a lost page.

- **Symptom.** A client sends the first scroll id for every page, changes connections, and the result has exactly two pages: it gets a 400 instead of the empty page.
- **Cause**, read in the code. `ScrollRoutes.readLaterPage` takes a request on another connection for a retry.
- **Test.** `first_id_loop_fails_on_two_pages.py` is an expected failure.
