# feed-19: an edited sink position with its stored token was accepted

Found by a model tester of the fix of [J5](J5-high-sink-cursor.md). The sink had 6 of 16 events.

- **Cause.** The token was only the epoch id, so all positions of a term shared it.
- **Fix.** It is now combined with the position, at no cost.
- **Test.** `FeedServiceTest.cursorWithoutATokenIsAcceptedOnlyFromBeforeTheSinkStoredTokens`.
