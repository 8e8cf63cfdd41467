# What the Java client may say about a write

The `load` and `feed tail` commands each had a retry loop, and applications need a third. They now share one.
The benchmark driver keeps its own, which is non-blocking, and `verify` keeps its own on purpose. The options
below were weighed by reasoning.

## The last status is not the outcome

A 4xx means "not applied by this request". After a timeout, a retry can get a 401 because a key was revoked, or
a 404 because the index was deleted, while the first attempt has committed. Returning the last status would
report a saved write as refused. The client therefore remembers whether any attempt may have committed. After
that, only answers that are logged under the key, or that depend on the request alone, are definite. A 503 counts
as "not applied" only with the cluster's own error type, since a proxy also sends 503.

## Other decisions

| Question | Choice | Why |
|---|---|---|
| When is the key made? | With the `Write`, not with the call | The caller's own retry is then safe too. |
| Single writes | A bulk of one | One retry path, and a key that is not ASCII needs no header. |
| Resend the whole bulk, as `load` did? | Only the open items | Under overload, a whole bulk succeeds only when no shard sheds. The writes to one document are shed together, so their order holds. |
| Avoid a node after a 503? | Only after no response | One shard without a quorum makes every node answer 503, and the traffic would pile onto whichever was left. |
| Commit after each page? | Once a second, on another thread | A commit waits for every shard, so one leaderless shard would stall the events of all others. |
| A typed query builder | None | The official OpenSearch client has one, and works unchanged. |

## Found on the way

- The JDK's request timeout ends when the headers arrive. `load` and `feed tail` could hang on a node that froze
  during a body; only `verify` guarded against it. The timeout now covers the body.
- A node derives a different id for each identical item without an id in one bulk. The same `Write` listed twice
  would have made two documents, so the client sends it once.

The example's test stops the process until SQLite's rollback journal exists, and kills it there. With a planted
commit between the cursor and the rows, it found 80 of 20,620 rows missing.
