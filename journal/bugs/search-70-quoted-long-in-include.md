# search-70: `include` and `exclude` of `terms` round a quoted long

Open. A model tester found it on real processes. The cause was read in the code, and the script is expected to fail.

- Severity: wrong answer in plain use, for ids above 2^53 that are sent as strings, as JavaScript must. It can return another value's bucket.
- Promise: S4. OpenSearch 3.5 gave the expected keys. docs/aggregations.md admits rounding only for metrics, ranges and histograms.
- Cause: `ValueFormat.parseKey` is exact only for a JSON number, and sends text through `Double.parseDouble`.
  Related: `key_as_string` of such a key with `format` is rounded too (`1234567890123456770.0` for `1234567890123456789`), in `TermsAggregation.putKey`.
- Script: `search/terms_include_rounds_quoted_long.py`
- `VIOLATION: include ['9007199254740993', '1234567890123456789'] gives the keys [9007199254740992], expected [9007199254740993, 1234567890123456789]; exclude ['9007199254740993', '1234567890123456789'] gives the keys [9007199254740993, 1234567890123456789], expected [9007199254740992]`
- 0.4.0: the same.
