# Authentication and roles

## Problem

Both ports were open to anyone who could reach them. Authentication sits on the path of every request, so
it must cost almost nothing, and it runs before the server knows who is asking, so it must not let a
stranger spend CPU or memory.

## The first admin

Credentials belong in the metadata group, but `POST /_cluster/bootstrap` and `_trust_disk` are needed exactly
when that group does not exist or has no leader.

| Option | Verdict |
|---|---|
| A default password, or an open setup request | A race between the operator and everyone else on the network |
| Trust loopback clients | Trusts every user of the machine, and any local proxy |
| An admin client certificate | Needs optional client authentication on the HTTP port, and a second mechanism in every client |
| The digest of an API key in each node's own files | Chosen. No node holds the key. The queue, which has no metadata group, uses the same file. |

The price: that key is replaced by a rolling restart, not by a request.

## Roles

The role is the first argument of `Route.of`, so a route without one does not compile. Four roles left no
place for health checks and Prometheus, which should not read documents; `monitor` is the fifth, and every
credential has it.

Two things did not fit a check by route:

- `_update` with `_source` returns the document, so `{"doc": {}}` let the write role read anything. It now
  also needs `read`, in `_bulk` too.
- With one `feed` role, the pricing service could commit the audit consumer's cursor, and so release its
  history. Signed cursors do not stop that, because `_read` hands them out. A feed credential therefore names
  its consumers. Creating, deleting, pausing and redirecting a consumer are `admin`: each can lose events, and
  a sink URL makes the nodes send requests.

Authentication comes before routing and before the body. A verification that has to wait stops the
connection's input in the way that a running request does, so pipelined requests stay in order.

## Cost per request

CPU time of one thread in a loop, three rounds, on a busy 32-core AMD EPYC machine:

| Step | Time |
|---|---|
| PBKDF2-HMAC-SHA256, 600,000 iterations | 191 to 195 ms |
| Digest of an API key | 0.23 to 0.30 µs |
| A remembered password: digest and cache lookup | 0.44 to 0.72 µs |

Only the answer "this password matches this hash" is cached. Roles are read from the cluster state for each
request, so there is nothing to invalidate: a new password has a new salt, and a deleted user has no hash. In a
profile of a node under edits and searches, 36 of 14,969 CPU samples were in the authenticator.

## Wrong passwords

At 0.19 s each, 170 wrong passwords a second would take 32 cores. Hashes run on one thread that sleeps as long
as it computes. At most 32 wait, 4 from one address; the rest get 429. Equal attempts share one hash, so a pool
that opens 100 connections costs one, and a service with an outdated password costs one.

Two shortcuts looked free and were not:

- Once the right password is cached, any other is known to be wrong without a hash. But answering at once
  would let a client guess at full request rate.
- Serving every cached password while the queue is full has the same effect: fill the queue, and then 200 means
  right and 429 means wrong. So a throttled address gets 429 for the right password too, unless that address
  has already logged in with it. The fast answer remains for a guesser who shares an address with the user.

16 connections sent random passwords to one node for 15 s: 35 were hashed, 26,654 got 429, and the hashing
thread used 0.48 cores. All 474 requests with the right password, from the same address, succeeded meanwhile.

## Where secrets could leak

| Path | Measure |
|---|---|
| A JSON syntax error quotes the token, which may be an unquoted password | Bodies with secrets get a message without it |
| A sink's error text appears in `last_error` and the log, and may quote the header | Dropped for 401 and 403, and redacted otherwise |
| The `toString` of records | Overridden for sinks, credentials and TLS identities |
| Process arguments | Commands take files only |
| A key pasted into `api-keys.txt` in place of its digest | The error gives the line number, not the line |

## A revoked key on a node that is cut off

`_trust_disk` was exempt from the check for the latest credentials, so that it would work without a metadata majority. A deleted
admin key could thus clear the suspect flags of a stale node, which can lose acknowledged writes. `FenceIT` got a 200 for it.

| Option | Verdict |
|---|---|
| Ask the reachable peers for a newer state | They may all have missed the deletion. |
| Accept a stored credential for a limited time after the last contact | The deletion may fall within that time, and an outage may outlast it. |
| Refuse all requests of stored credentials | Prometheus and `cedarline status` would fail exactly when they are needed. |
| **Remove the exemption** | Chosen. The key in `api-keys.txt` exists for this case, and cannot be stale. |

Health, metrics and `local=true` stay open to such a key. They change nothing, and show metadata from before its deletion.
