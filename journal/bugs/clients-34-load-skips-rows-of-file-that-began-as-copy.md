# clients-34: clients-22 remains if a file's first content equals another's

Found by a model tester of the loader, the relay and restores, at d76fd6aa. **Fixed**. The cause was read in the code.

- Promise: C8.
- Trigger: two files without ids begin with the same row, and later gain equal rows among different ones.
- Observed: `100 lamp events, expected 200`, exit code 0.
- Cause: `findStart` treats the second as a moved file, although the first still exists. The journal of clients-22 says "Not changed", but the README no longer lists it.
- Release: does not have it. Script: `load_skips_rows_of_file_that_began_as_copy.py`.
- Fix: A path takes over a file's ids for later contents only if the old paths are gone; [the design](../load-identity.md) has the cost. Test: `LoadIdentityIT.aCopyHasItsOwnIdsAndAMovedFileKeepsThem`.
