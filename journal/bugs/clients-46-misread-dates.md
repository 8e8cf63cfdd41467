# clients-46: a corrected row was skipped

- **Found by** a model tester of the [loader's new ids](../load-identity.md), which caused it. Ten corrected dates were in no document.
- **Cause.** `IdLog` recorded a row's later conversion, which was never written, and the corrected row inherited its id.
- **Fix.** A row keeps the body of its first entry.
- **Test.** `LoadIdentityIT.aCorrectionOfAMisreadDateIsANewRow`.
- **Cost.** A row that is respelled after a change of its types is new. The first entry of a row that was loaded without a log can still be wrong.
- **The unchanged row** was still skipped when other rows proved another reading. `IdLog` [now records a hash of each typed value](../load-identity.md#the-revision)
  instead of the body, and a row with another value is new, as in 0.2.0. The same test shows it.
