# Upgrading one node at a time

## Problem

Each build had codecs for one protocol version, and marked its data directory at the first start
([format-versions](format-versions.md)). So every upgrade was a stop of the whole cluster, and only a backup led back.

## Design

| Question | Options | Choice |
|---|---|---|
| What selects a format? | The connection's version, or one level for the cluster | The level. A log entry is encoded once and reaches every replica, also later ones, and a frame is encoded before its connection exists. |
| Who raises it? | The metadata leader, once all nodes support it; or the operator | The operator. An automatic raise would end the chance of a rollback at the moment when the last node restarts, before the new release has carried a day's load. The cost is one more step. |
| Is the protocol version separate? | Two ranges, or one version for each level | One. The handshake then enforces the level with no new field in `Hello`. |
| Does a stopped node count? | By its last report, or it blocks the raise | It blocks, because it may have been stopped for a rollback. |
| Where does a start find the level? | A new file, the log's manifest, or the stored cluster state | The cluster state, read as a JSON tree of any format version. It is read before the log store opens, which rewrites its manifest. |
| What is a new cluster's level? | 1, or the voters' newest | The newest. Only voters count, so that concurrent bootstraps derive the same state. |

The options were compared by reasoning; only the chosen ones were built.

### The race with a rollback

The check in the command is not enough. Liveness lags by 3 s, so a node can be rolled back while the raise commits. That node
could vote, and misread messages, on connections that it opened before its peers learned the level. A probe of all nodes would
only narrow the window. Instead a node records the level before the state becomes visible, and from then on neither sends nor serves
a frame on a connection of an older version. The metadata leader also ignores the heartbeats of such a node. Connections
between upgraded nodes already have the newer version, so a normal raise closes none.

A refused handshake does not stop the node: it cannot tell whether it or its peer has the wrong release.

## Trial with two builds

`experiments/feature-level-2.patch`, last in commit 596f9e9, made a release with levels 1 to 2. From level 2 on it changed the layout of every batch of
Raft messages, and the version of the stored cluster state. `experiments/rolling-upgrade.sh` ran three nodes under
`cedarline verify` for 4 minutes at 1,500 writes/s. One run, on a busy shared machine.

| Step | Result |
|---|---|
| Upgrade two nodes, and raise | 409, which names the third |
| Upgrade the third, roll two back, upgrade them again | Green 11 to 26 s after each stop, as for the first two |
| Raise | Level 2 |
| The old build on an upgraded node's directory | Refused. No content or modification time changed. |
| The old build on an empty directory | Refused in the handshake, and never registered |
| The whole run | 359,548 acknowledged writes, some in every second; 2 reshards, 6 rollovers and 4 repairs; no violation |
| Control: the same message layout without the gate | The old nodes could not decode it, and health was not green 120 s after the first node's upgrade |

With the check of heartbeats and that of open connections removed, three of the deterministic tests fail.

## Limits

- Nothing in CI notices a change that lacks its gate. Only the script does, and only on paths that `verify` uses.
- The trial changed no format of shard entries, stores or search indices. A new major version of Lucene or RocksDB must be
  told to write its old format below the level, or that release has no rollback.
- Queues and relays have no level. They use the sink protocol over HTTP.
