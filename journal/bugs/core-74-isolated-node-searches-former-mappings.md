# core-74: an isolated node searches under the former mappings

Found by a model tester of the core, on real processes of release 0.4.0.

- **Symptom.** A follower is cut off, and `PUT _mapping` changes a `search_analyzer`. That node answered 200 without the hit for up to 2.7 s after the
  acknowledgement. After a rollover with `max_staleness` 40s, it did so for 33 s.
- **Cause**, read in the code. `FencePlanner` awaits search leases only for changed settings, and `RolloverRunner` only for a lowered bound.
  `SynonymFingerprint` assumes that synonyms are the only part of a generation that changes matches.
- **Fix.** None was tried.
- **Test.** `search/isolated_node_searches_former_mappings.py` is expected to fail.
