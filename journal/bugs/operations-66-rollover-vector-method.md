# operations-66: a rollover resets omitted parameters of a vector's method

- **Found by:** A tester, which is a model.
- **How it showed:** A rollover of `method.parameters.m` reset `method.space_type`, so `knn` ranked by another distance.
- **Cause:** `MappingOverlay` merged only `properties` and `fields`, and replaced any other object.
- **Fix:** It also merges `method` and its `parameters`. The other objects of a mapping are single values: `meta`, `_meta`, and a point as `null_value`.
- **Test:** `MappingOverlayTest.changesOnlyTheStatedParameterOfAVectorMethod`.
- **Cost:** None.
