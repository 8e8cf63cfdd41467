# J32: Searches are shed below capacity

Three [drafts](../search-admission.md) of `SearchOverloadTest` and a [benchmark](../storefront-comparison.md) found it. All four cases are now in
that test. Three are fixed.

| Case | Result |
|---|---|
| Sixteen clients each await an expensive search | Fixed |
| All nodes stall for 800 ms of every 2 s, at half of saturation | Fixed, from feature level 2 |
| The same with one repeated query | Fixed, from feature level 2 |
| The nodes serve 80% of the offered rate for 3 s | Open, as `@KnownIssue`: 2 to 7% of 6,000 searches get 429 |

## Expensive searches

**Cause.** Nodes and coordinators refused searches once the oldest had waited 1 s, however short the queue.

**Fix.** Below 32 waiting searches, a coordinator refuses none, and starts each after 2 s at the latest. A node refuses them only after
15 s, which is half of the default timeout.

**Changed tests.** `SearchQueueTest.lateQueueShedsNewSearchesButFinishesStartedOnes` and `refusedQueriesAreRetriedOnlyWithinTheBudget`
required a refusal behind one waiting search. They now fill the queue to 32, with the same assertions. `SearchOverloadTest` runs at level 2.

## Stalls

**Cause.** A coordinator compared its own row with old delays of the others, so it took them for idle when all nodes were slow. Its hedges
and mixed rows added about a fifth to the remote queries. With both turned off, the stalls shed nothing.

**Fix.** While a query is late, `LatenessThreshold` asks all nodes for the delay of their queues, ten times a second. The threshold for
a node's share falls with a time constant of 1 s.

Each cell counts the simulated seeds that shed a search.

| Variant | Repeated query | Varied queries | Slowdown |
|---|---|---|---|
| Before | 1 of 3 | 1 of 3 | 3 of 3 |
| No hedges, and no avoidance of slow nodes | 0 of 3 | 0 of 3 | 2 of 3 |
| The search's id selects the other row; also exceeded a test's limit of queries | 1 of 3 | 1 of 3 | 3 of 3 |
| A share falls below 1 only against recently used nodes | 6 of 6 | 2 of 6 | 6 of 6 |
| Queue reports alone | 1 of 6 | 0 of 6 | 6 of 6 |
| Queue reports that include the coordinator's queue | 1 of 6 | 0 of 6 | 6 of 6 |
| **Queue reports and the slow fall** | 0 of 6 | 0 of 6 | 6 of 6 |
| A new queue may hold 2 s, and a slow hedge pauses hedging | 3 of 6 | 2 of 6 | 4 of 6 |
| The chosen variant, and no refusal before a wait of 2 s | 0 of 10 | 0 of 10 | 0 of 10 |

The last variant failed both tests of a standing overload: 1,235 refusals came late in one second, and 3,743 remote queries were sent
against a limit of 3,300. The slowdown is an overload while it lasts, and a coordinator cannot know that it will end.

The margin is small: with a time constant of 2 s, one seed of the repeated query shed searches.

## Cost

A search can wait up to 15 s behind expensive ones where it got a 429. After a common stall, a slow node keeps its share a few seconds
longer. There is a new RPC, `search.queue_delay`. Throughput was not measured.

## Outcome

The [new admission](../search-load-control.md) fixes the slowdown: a new queue may hold 1.25 s for its first 4 s. Its test is no longer a known issue.
