# discovery-11: a deep listing stops the alerts

- **Found by:** A tester, which is a model.
- **How it showed:** `SavedSearchAlerts` exited at every start on a listing of 98 levels.
- **Cause:** A search has the same limit of 100 levels as a document, and encloses it in six.
- **Fix:** For a listing of over 94 levels, the program flattens arrays within arrays, and omits what is still deeper. No field can be mapped there. Selecting the mapped fields instead would need the mappings of each moment, and a second implementation of dotted names.
- **Test:** `clients/alerts_survive_listings_at_the_limits.py` and `clients/alerts_stop_at_deeply_nested_listing.py`.
- **Cost:** None.
