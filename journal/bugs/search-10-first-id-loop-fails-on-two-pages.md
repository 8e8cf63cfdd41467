# search-10: first id loop fails on two pages

Found by a model tester of search, on real processes. The fix of [J14](J14-retried-last-scroll-page.md) caused it, and stays: a refusal is better than a lost page.

- **Symptom.** A client sends the first scroll id for every page, changes connections, and the result has exactly two pages: it gets a 400 instead of the empty page.
- **Cause**, read in the code. `ScrollRoutes.readLaterPage` takes a request on another connection for a retry.
- **Test.** `first_id_loop_fails_on_two_pages.py` is an expected failure.

## Why no server can fix both

The loop needs an empty page for the second request with the first id, and the retry needs page two or an error. Both clients send the same bytes.
A proxy that reads the whole response and then loses it also gives both the same connection events. So every rule is wrong for one of them.
[The design of scrolls](../point-in-time.md#the-retried-last-page) lists the rules that were built. Two more were rejected without building them:

| Option | Why not |
|---|---|
| Return both pages as the first, so that no scroll has two | The page exceeds `size` by up to 100%. |
| Accept a client that also changed its connection before page two | The official clients rotate over nodes and retry, so they would lose the page silently. |

The looping client has every hit when it gets the 400, whereas the retrying one would lack a page. So the error stays.

## Outcome

The loop is [no longer supported](J14-retried-last-scroll-page.md#outcome-the-first-id-is-accepted-once). It now fails after the second page on every connection and for every
number of pages, so its author sees the error in the first test. The script asserts that refusal.
