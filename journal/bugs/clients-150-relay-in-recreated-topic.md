# clients-150, clients-151, clients-156: a running relay lost events in a recreated topic

A model tester deleted and created the event topic beside an idle relay. After a later lost commit marker, 10 of 18 acknowledged writes were
missing with a lag of 0 (clients-150). After a plain restart, 17 of 40 documents had events in two partitions (clients-151).
A lost marker of the cursor repeated ten events (clients-156).

A session read the topic's id once, and stored it with each page's offsets, while its producer followed the name to the new topic. The next
session took those offsets and the partition count for a deleted topic's, and ignored them.

`PageWriter` now reads the id again between a page's events and its commit, and ends the session if it differs. A check before the events would
leave an interval in which they reach the new topic. The test is `KafkaRelayIT.beginsANewSessionInARecreatedTopic`.

The cost is one metadata request for each page with events, of up to 4 MiB. It was not timed.
