# operations-141: health was green with one metadata voter and two managers

A model tester found it on real processes. Two of four nodes had the role `cluster_manager`, which gives one voter. Health was green, and the stop of that voter made it red. Release 0.4.0 has the same code.

- **Cause:** health asked for a spare metadata voter only with three managers, while the manual promised it with three nodes.
- **Fix:** it also asks with two managers, once three nodes can hold voters, and names the missing role. That is the rule of shards, for which a second copy asks for three.
- **Rejected on paper:** yellow with a sole manager too. That layout states one copy, like `number_of_replicas: 0`, and programs that wait for green would never continue. The manual now says so, which narrows its former sentence.
- **Test:** `health/green_with_two_managers.py`, in CI.
- **Cost:** such a cluster is yellow until a third node gets the role.
