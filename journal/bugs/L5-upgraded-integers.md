# L5: integers that 0.3.0 inferred truncate fractions

- **Found by:** A model that reviewed the documented limits.
- **How it showed:** After an upgrade, `"price": 19.99` was still indexed as 19 in a field that a whole number had created.
- **Cause:** Those releases stored no marker, and refusing every fraction would have blocked updates and rollovers of stored documents.
- **Fix:** In an index of `analysis_version` 1, every integer without a stated `coerce` refuses a fraction, unless the stored document already has it there. See [inferred-integers.md](../inferred-integers.md).
- **Test:** `InferredIntegersTest`, the tests of an upgraded index.
- **Cost:** In such an index, an integer that the user chose needs `coerce: true` to keep truncating. A write with a fraction is checked on a worker.
