# The duration of CI

`.ci/run` took 40.4 minutes on 32 idle cores. About 17 were the tests with real processes, with the simulator's 7 beside them. About 7
were `bin/reproduce --ci`, with its installations and the builds of three releases. Most of the rest is the chain of modules, in which
Maven starts a module only after the tests of its dependencies, and so uses few cores.

| Option | Result |
|---|---|
| Run the reproductions beside the start of Maven | Chosen. It should hide their 7 minutes, and they end before the tests with real processes start. They get 6 workers instead of 8, which leaves Maven 8 cores. |
| Only install and build the releases beside Maven | It hides about 2 minutes. |
| Run the simulator beside the tests with real processes | Maven does that already, because neither module depends on the other. |
| More forks for the tests with real processes, or all unit tests beside them | Rejected. They have timeouts in real time, and the simulator already fills the cores. |

The reproductions run in a copy of the checkout, because Maven deletes and overwrites the jars. Their builds have their own local Maven
repository, because Maven 3.8 does not lock one between processes. With fewer than 16 cores, they still run after Maven.
