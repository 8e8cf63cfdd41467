# clients-64: load maps coordinates as numbers

Found by a model tester, on real processes; see [its findings](findings/last-fixes-clients.md).

- **Symptom.** An index has templates for decimals and for `geo_point`: `load` maps coordinates as numbers. New since 0.2.0.
- **Cause.** The fix of clients-59 asks only for the template for decimals.
- **Fix.** None yet.
- **Test.** `clients/load_maps_coordinates_as_numbers.py` is expected to fail.
