# writes-8: a keyed retry's error differed from the original

**Found by** a model tester of writes, on real processes of 596f9e9.

**Symptom.** The first reason ended a quoted value with `\ud83d`, and the retry's with `?`.

**Cause.** Shortening the value cut a surrogate pair. The first answer came from memory, and the retry's from its UTF-8 form in the store.

**Fix.** `Utf8.truncateToEncodable` gives a reason its stored form before it is answered. Metadata rejections use it too.

**Test.** `IdempotencyTest.retryGetsTheSameReasonAlthoughItsQuoteEndsInsideASurrogatePair`.

**Cost.** None.
