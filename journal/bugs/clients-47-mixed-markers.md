# clients-47: rows of 0.2.0 that differed only in a null marker were doubled

- **Found by** a model tester of the loader's new ids. 101 rows made 151 events; 0.2.0 doubles them too.
- **Cause.** Occurrences were counted only by a row's likeliest document.
- **Fix.** The lookup also counts each other form by itself.
- **Test.** `LoadIdentityIT.findsLegacyRowsThatDifferedOnlyInANullMarker`.
- **Cost.** Up to 32 bytes of heap for each form during the lookup.
