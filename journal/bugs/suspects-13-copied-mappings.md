# suspects-13: copied mappings truncate fractions

- **Found by:** A tester, which is a model.
- **How it showed:** An index that was created from the `GET _mapping` of another indexed 19.99 as 19, where the original gave a 400.
- **Cause:** The API removed the marker of an inferred integer.
- **Fix:** `GET _mapping` and `GET /{index}` show the marker. See [inferred-integers.md](../inferred-integers.md).
- **Test:** `InferredIntegersTest.copiedMappingsRefuseAFraction`, `LoadTypesIT` and `writes/copied_mappings_truncate_fractions.py`.
- **Cost:** The mapping of an inferred integer has a `meta` that OpenSearch's lacks.
