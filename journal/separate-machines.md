# Questions for separate machines

All data is synthetic. The machines are virtual, with AMD EPYC cores. Their network runs through tunnels that take the same cores, so each packet
costs more than on a real network, and single machines differ in speed by up to a factor of two.

## Do maintained results gain at a fan-out of 16?

[The question](maintained-results.md) arose because a short run on four nodes showed a loss of 40%. Sixteen machines of 4 cores had 32 million
`marketplace` listings in 32 shards with one copy, and 2,400 single edits a second. `bench peak` ran with 384 clients, 60 s of warm-up and phases of 30 s.
The rows ran once each, in this order, on the same data. No answer was wrong.

| Build | Searches/s | CPU per search with the edits, µs | Hits | p99 at 4,000/s, ms | Busy cores at 4,000/s; with edits only |
|---|---|---|---|---|---|
| d2fdf0b1 | 5,854 | 5,911 | 9.5% | 160 | 27.3; 6.8 |
| a7506e98, maintenance `off` | 5,745 | 6,301 | 9.4% | 76 | 27.0; 6.5 |
| The same processes, `auto`, two rounds | 9,169; 9,469 | 3,321; 3,276 | 40%; 43% | 70; 53 | 20.9 and 21.3; 7.7 and 9.6 |

So the loss did not repeat. On four nodes it probably measured the JIT compiler, which here still took 8 to 16% of the CPU after 90 s. That also favours the last
row, whose JVMs were older; a second run of `off` failed on a wrong option.

I expected the query phase to shrink with the data. It took 107 µs on a node with 2 million listings, against about 120 with 25 million. Most of it is a fixed cost
for each node: parsing, planning, lookups of resident data and reading the thread's CPU time. A search also sent 12 packets and read the store 9.5 times.

## Does the control plane hold 200 nodes?

The simulator counts messages, but not what 200 JVMs with their connections cost while idle, or how long they take to create 4,096 shards and to replace a
metadata leader. One machine of 32 cores cannot give each a core. The smallest cluster that answers this has 200 machines of one core.
The first run [lost its metadata leader](control-plane.md#a-collapse-on-200-machines).

### The second run

Commit a8501911 ran once on the same kind of machines, with three dedicated managers of one core. The leader kept its term through the creation of 4,096 shards.

| Measure | Goal | Result |
|---|---|---|
| An index of 1,024 shards: acknowledged; green | 5 s | 4.7, 2.7, 3.0 and 2.9 s; 24.9, 4.8, 6.5 and 6.2 s |
| Idle cores of a node after two minutes, with the JIT compiler | 0.1 | Median 0.115; 0.33 on the leader |
| A node's first health request | 50 ms | 1.2 to 4.2 s |
| A new leader after a kill | 2 s | 1.1 s, but **health was still red three minutes later** |

The new leader kept its term, but did not answer heartbeats in time. Its profile was flat: a fifth each for transport, placement and the compiler. The script's health requests were still running, and the
old leader had begun to miss heartbeats ten seconds before the kill. So the cause may be those requests, the settings changes of the probe, or just one core. Managers with more cores are untried.
