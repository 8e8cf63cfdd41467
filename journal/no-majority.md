# Writes to a shard without a majority fail at once

## Problem

At full size, 7 of 128 shards had one live replica. Their writes waited 10 s each and filled the clients' 24,000 slots, so edits fell from 30,000/s to 1,000/s.

## Options

| Option | Assessment |
|---|---|
| Count the live voters in the cluster state; on paper | It does not change without a metadata leader, which two lost nodes of three also remove. It can stay wrong for as long. |
| Refuse after some time without a leader; on paper | Also refuses during a restart or a slow election, which writes survive today. |
| A circuit breaker; on paper | Refuses for a while after the shard has recovered. |
| **Use the probes that already look for the leader** | Needs no new message and no metadata leader. The cluster state only shortens the wait. |

A request fails only after a round of probes that began after it arrived. That costs 40 to 80 ms, but the first write after a recovery succeeds.
A request with an unanswered attempt fails then too, with 504. Letting it wait could resolve its outcome, but a small pool would fill with such requests.

## Results

Three local processes, two of them stopped with SIGSTOP, and one client. One run each.

| | Before | After |
|---|---|---|
| The first write | 504 after 10,006 ms | 504 after 2,337 ms |
| Later writes | Not reached in 8 s | 503 after 42 to 74 ms |
| The first write after the resume | 200 after 139 ms | 200 after 322 ms |

**A wrong guess.** In that run, the first write to each further shard still went to its frozen leader, and got a 504 after 250 ms. Silence was known for each node,
but the leader was remembered for each shard. A call now forgets a silent leader before it sends; `NoMajorityTest` requires the 503.

**Suspect voters.** A rebooted voter answers, but forms no majority with just one other. From feature level 3 it says so in its answer, and the coordinator applies the
election's own rule. A node that answers but has lost its replica still counts, so those writes wait for the timeout.

## A slow node is not a lost one (writes-9)

Two loads into 16 saturated nodes without replicas ended with 500 `outcome_unknown`. Their logs were not kept, but the simulator shows two ways to that answer.

- A load has no keys, so its client cannot resolve an unknown outcome. Failing early turned a pause of 2 s into a permanent error, although the bulk allowed two minutes.
  A keyless write that may have been applied now waits. Only those sent in the first 2 s of an outage do; later ones get the 503 before they are sent.
- A probe that was answered after its timeout of 1 s left the node silent for 30 s, however many writes it answered. The next write that took 200 ms started
  another probe, and failed 40 ms later. The answer to any call now ends the silence.
