# search-42: a node answered no search for 10 s after the faults had ended

Open. The simulator's [check of final searches](../checks-that-could-not-fail.md) fails in seed 1117. It has not been tried on real processes, or against 0.4.0.

The faults end at 35.0 s. Searches through one node get no response at 34.2 s and 35.8 s, and the final one none until 47.8 s. No error is returned.
The cause was not traced. One guess is that equal searches share an execution whose request was lost, as in search-25.

The test is `ClusterSimulationTest.everyNodeAnswersASearchAfterTheFaults`, which is expected to fail. Any change of the code can change what its seed does.
