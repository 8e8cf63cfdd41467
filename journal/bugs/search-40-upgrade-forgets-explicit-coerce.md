# search-40: after the upgrade, an integer of an index with `analysis_version` 1 refuses fractions although it was mapped with `coerce: true`

Found by a model tester of the fixes since 0.4.0, on real processes.

- **Symptom.** 2.5 got a 400 as soon as an upgraded node led the shard.
- **Cause.** Earlier releases dropped `coerce: true`, their default, from the stored mappings. They also drop it when it is sent again, so no operator could prevent the refusals.
- **Fix.** An integer without a marker refuses fractions only from feature level 4. Between the last node's upgrade and the raise, the operator states `coerce: true` again, and no write is refused.
- **What cannot be fixed.** `{"type": "long", "coerce": true}` and an inferred `long` were stored as the same bytes. Accepting fractions in both truncates prices silently (L5). Other evidence proves nothing:
  `dynamic` and the templates may have changed since, and a stored fraction may be the very mistake.
- **Test.** `InferredIntegersTest.onlyAMarkedIntegerRefusesAFractionBelowTheFourthLevel` and `upgrade/upgrade_forgets_explicit_coerce.py`.
- **Cost.** Until the raise, such integers truncate as in 0.4.0.
