# TLS

## Problem

Clients and nodes need encryption, and nodes need to know each other, on paths where every microsecond of CPU
is counted and where a delayed heartbeat causes an election.

## Who is a node

Verifying only the authority would let any certificate from it, such as the queue's, speak for any node.
Verifying host names would tie a node to an address, and says nothing about the connecting side. The transport
already opens with a frame that names sender and target, so each side compares that name with the common name
of the peer's certificate. A queue's certificate has no `clientAuth`, and a name with a blank.

## Fitting it into the pipelines

- Connections between nodes are accepted on the replication threads. A mutual handshake takes 6 ms of CPU, and
  a node with a wrong certificate retries every 50 ms on each lane, so handshakes run on two threads of their own.
- The HTTP server finds stalled readers through Netty's progress events, which `SslHandler` does not pass on.
  A handler below it reports the encrypted bytes instead.
- A client that forgets `https://` gets a plain 400 that says so, rather than a closed connection.
- The check of `Origin` had `http://` built in, and would have refused the console's own requests.

## JDK or BoringSSL

One thread, two embedded Netty channels, TLS 1.3 with AES-128-GCM; both sides together, three rounds after a
warm-up, on a busy 32-core AMD EPYC machine:

| | No TLS | JDK 25 | BoringSSL (netty-tcnative 2.0.85) |
|---|---|---|---|
| Mutual handshake, ECDSA P-256 | | 6.3 to 8.7 ms | 1.9 to 2.6 ms |
| A message of 100 bytes | 0.4 to 0.5 µs | 3.0 to 5.1 µs | 2.7 to 3.3 µs |
| 1,000 bytes | 0.4 µs | 3.0 to 6.4 µs | 2.7 to 3.8 µs |
| 16,000 bytes | 0.3 to 0.4 µs | 7.6 to 10.9 µs | 6.9 to 8.7 µs |

## What it costs in a cluster

The first three attempts used `cedarline bench slice` on a machine with a load average from 50 to 160. Runs one
after the other were useless: an edit without TLS alone varied from 1,600 to 6,100 µs. With both clusters running
at the same time, four warm rounds put TLS at 3% to 12% of an edit. The cost of a search, which `bench` derives by
subtracting the edits, even came out negative.

What worked: two clusters of three nodes at once, one secured, and a driver that sends each request to both and
does one kind of request at a time. Both then meet the same load and the same noise. 6 shards with three replicas,
30,000 ids, 16 requests in flight, no feeds; a search returns up to 24 hits, 11 KB on average. The figures are the
nodes' CPU time, after two warm-up rounds for searches and one for edits, and include the API key check.

| Load average about 50 | Without TLS | Added by TLS, each round |
|---|---|---|
| Search, JDK | 1,593 to 2,042 µs | 197, 142, 190, 183, 127, 168 µs |
| Search, BoringSSL | 2,050 to 2,703 µs | 125, 110, 163, 145, 183, 124 µs |
| Single edit, JDK | 2,607 to 3,800 µs | 423, 249, 249, 122, 366, 235 µs |
| Single edit, BoringSSL | 2,950 to 4,122 µs | 297, 219, 347, 206 µs |

A profile of a secured node under edits, searches and four feeds agrees: of 14,969 CPU samples, 509 were in the
JDK's TLS engine and 432 in the code around it, 6.3% together.

The same with the JDK's engine on an 8-core machine that ran nothing else, but that the two clusters and the
driver saturated (load average 21):

| | Without TLS | Added by TLS, each round |
|---|---|---|
| Search | 1,343 to 1,524 µs | 149, 149, 143, 131, 161, 165 µs |
| Single edit | 2,863 to 4,773 µs | 275, 132, 217, 275, 256, 237 µs |

The loop above predicts a few tens of microseconds for the messages of one search, several times less than this.
Cold caches are a guess at the cause, which was not checked. Edits in bulk were measured only while the JIT
compiler was still warming up, where TLS changed their cost by -3% to 8%.

The JDK's engine stays. BoringSSL's gain is within the spread of these rounds, and it would add a native library
for each platform. Its handshakes are three times faster, which would matter for clients without keep-alive.
