# clients-24: load doubles released rows with utc dates

- **Found by** a model tester of the connectors, on real processes. Release 0.2.0 does not have it.
- **Symptom.** Rows without ids and with `UTC` dates that 0.2.0 had loaded were doubled by a resumption or `--restart`.
- **Cause.** The fix of clients-6 appended `Z` to such dates, and derived ids hash those bytes.
- **Fix.** A named zone with offset zero gives a date without an offset again, which is the same instant.
- **Test.** `InputTest.aDateKeepsItsTimeAndZoneOrIsRejected`, whose `UTC` and `GMT` cases now expect exactly the released spelling instead of `Z`, and `load_doubles_released_rows_with_utc_dates.py`.
- **Cost.** None.
- **Second fix.** Rows with other named zones were still doubled. Under [the design](../load-identity.md), they are looked up with the zone dropped, and keep their misread documents. Test: `LoadIdentityIT.findsTheRowsOfALegacyLoad`.
