# operations-47: the level raise called a node down while health was green

Found by a test: `backup/upgraded_cursors_restore_check.py` failed once in its set-up, on a busy machine.

- **Symptom.** Right after a paused node had resumed and health was green, the raise got 409 "node [n2] is down".
- **Cause.** Not traced. The node's liveness in the cluster state probably lags behind health.
- **Fix.** None was tried. The script is unchanged, and can fail this way again.
