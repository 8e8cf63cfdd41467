# reports-5: integer embeddings stop the alerts

- **Found by:** A tester, which is a model.
- **How it showed:** `SavedSearchAlerts` exited at every start on a backlog of listings with 1,536 small integers each.
- **Cause:** A batch was bounded by documents and bytes, but not by the 250,000 tokens of a request.
- **Fix:** A batch also counts tokens. If the two versions of one listing exceed the tokens or bytes of a request, each gets its own. One version within about 30 tokens of the limit still does not fit.
- **Test:** `clients/alerts_survive_listings_at_the_limits.py` and `clients/alerts_stall_on_integer_vectors.py`.
- **Cost:** Those two requests can meet different versions of a saved search.

## One listing at the limit

A body may now have 1,000 tokens more than a document, so a search can enclose any one of them. The program could not have made room without changing what is matched.
`JsonTest.aRequestCanEncloseTheLargestDocument` failed without that, and the first script now has a listing of 249,999 tokens. The largest body's tree grows by 0.4%.
