# discovery-12: the alerts miss the drop of a quoted price

- **Found by:** A tester, which is a model.
- **How it showed:** A change from `"1800"` to `"900"` gave no `price_drop`.
- **Cause:** The program read only JSON numbers, although a numeric field also takes strings and arrays. `PriceHistory` stored null for those.
- **Fix:** Both examples use `Listings.findPrice`.
- **Test:** `clients/alerts_survive_listings_at_the_limits.py` and `clients/alerts_miss_drop_of_quoted_price.py`.
- **Cost:** None.
