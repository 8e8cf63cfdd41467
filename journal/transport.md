# The transport between nodes

## Problem

A write answers 503 (not applied) or 504 (may commit). The coordinator can say 503 only if the
transport knows that a request did not leave. And neither searches nor copies may delay a heartbeat.

## Decisions

The alternatives were rejected on reasoning, not measured.

| Question | Rejected | Chosen |
|---|---|---|
| Was it delivered? | Netty's write promise. It has not completed when a timeout fires, and the frame may still be sent afterwards. | Frames wait in our own queue until the handshake is done and the socket has room. A request that fails there is never written. A test blocks the receiver, sends 100 MB, and checks that no request reported as undelivered arrives later. |
| Isolation | Priorities on one connection: a large frame still blocks the socket. | A connection for each peer and lane, opened on first use. Replication has its own threads on both sides. |
| Dead peers | TCP alone, whose retransmission backoff outlasts a partition. Pings, which queue behind large frames and add idle traffic. | The receiver sends a keep-alive a second after it reads anything. The sender reconnects after five silent intervals. It counts intervals rather than time, so that its own pause does not blame the peer. |
| Local calls | A direct call, which re-enters the caller and turns a retry loop into recursion. | One hop to an I/O thread, without encoding. |
| Sockets | Native epoll, with detection and a fallback. | NIO everywhere. |

The handshake names the expected node, because after a restart another node may own the address.

## Bug: a spinning selector

In a 48-node cluster, 11 nodes logged "Selector.select() returned prematurely 512 times in a row",
all on the replication thread. Connections are accepted on that thread, and moved to their lane's
threads after the handshake. The first version moved every connection, so a replication connection
was deregistered from and registered with the same selector. The likely mechanism is that Netty then
calls `selectNow` to drop the cancelled key, which leaves ready keys in the selected set, so that
`select` returns 0 at once. Replication connections now stay where they are, and the next run had no
such warning on any of the 48 nodes. The unit tests never showed it.
