# Messages per replicated entry

## Problem

With single edits, each entry cost three messages per follower: the append, its acknowledgement, and an empty append with the new commit index. Each message is a system call and a wake-up on both nodes.

## Change

A follower needs the commit index only to apply. The leader now sends at most one such message per heartbeat, and otherwise leaves it to the next append or heartbeat. An idle group behaves as before; at the end of a burst, a follower applies up to 50 ms later. Reads do not wait for that, because the heartbeat of a ReadIndex round carries the index.

In `ReplicationTest`, 200 entries 5 ms apart took 226 empty appends per follower before, and at most 46 now, about half of them heartbeats.

On three real nodes at 2,000 single edits/s it showed no gain: the replication I/O threads used 183 ms of CPU per second before and 185 after, in one run each. That 8-core machine was saturated, so messages were already batched. Those threads were 3% of the nodes' CPU, and the log's threads 4%, so a native transport or fewer thread hops were not tried.
