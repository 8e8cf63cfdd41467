# core-164: a bootstrap that got 503 still formed a second cluster

A model tester found it on real processes. Three nodes got a bootstrap at once, and the `seeds` of one named only itself. Two clusters formed, and both acknowledged the creation of one document.

The cause: a bootstrap checked that all seeds were empty, stored the first state, and only then told them. A seed could form its own cluster in between.

| Option, on paper | Verdict |
|---|---|
| Tell the seeds one by one, and store last | Two of three voters have formed a cluster when the third refuses. |
| Require equal `seeds` | Refuses configurations that work. |
| Reserve every seed first (chosen) | One bootstrap fails before it stores anything. Reserving in the order of names prevents a deadlock. |

The reservation is the new request `metadata.reserve_for_bootstrap`. No cluster has a feature level yet, so it goes to each seed whose release supports level 4.

`FormationTest.concurrentBootstrapsWithDifferentSeedsFormOneCluster` fails without the fix. The script is `metadata/refused_bootstrap_forms_second_cluster.py`.

The cost is one round trip for each seed. After a bootstrap that failed while reserving, one with other voters gets a 503 for up to 30 s.

What remains: a reservation is in memory and expires. A seed that restarts, or is cut off for 30 s, between its reservation and the announcement can still be bootstrapped with other seeds.
`seedThatMissesTheAnnouncementFormsNoSecondCluster` shows that. A durable reservation without expiry would leave a seed unusable after its bootstrapping node was lost.
