# clients-39: the Java client saved an unpaired surrogate as `?`

- **Found by** a model tester of the clients. Two truncated ids became one.
- **Cause.** `String.getBytes` replaces what it cannot encode.
- **Fix.** `Write` and `getDocument` throw `IllegalArgumentException`.
- **Test.** `WriteTest.refusesUnpairedSurrogates`.
- **Cost.** One scan of each write. Searches and the input of `deriveKey` are not checked.
