# T6: a wait for a process that had exited never ended

Found by a test: `KafkaLostCommitIT` hung in its clean-up, on a busy machine.

## Symptom

`CommandProcess.kill` waited for a broker that had exited minutes earlier.

## Cause

After the exit, the JDK's `Process.onExit` polls the process id. A thread dump showed that poll, and the id then belonged to a thread of the
next broker. `ManagedProcess` made the same call, so `cluster up`, `verify` and `bench` could hang when they stopped a node that had already
exited.

## Fix

`ProcessExits.getExit` does not wait for a process that has exited.

## Test

`ProcessExitsTest`, with a substitute for the process, because a test cannot choose a process id. It fails with a plain `onExit`.

## Cost and limits

None.
