# clients-152: a retry put a document's first write on top of its second

A model tester wrote an id through an alias whose index was down, and in the same bulk to a second index. Only the first item failed. The alias then
moved to the second index, and the Java client's retry landed there, on top of the later item.

The coordinator held the second item back only until the first had any answer. `WriteOrder.failSuccessorsOfRefusals` now refuses the later items of
an id with a 503 too, if an earlier one may be retried and could reach their index. It is in the server, so it covers every client that retries
failed items in order. The test is `WriteOrderTest.itemIsNotAppliedAfterOneWhoseRetryCouldFollowItsAliasThere`.

The cost: while an alias's index is down, a dual write that names the alias first is applied to neither index.
