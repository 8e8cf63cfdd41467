# identity-13: a restarted node answers 503 although it has a majority

Found by a model's run of all reproductions on c592f110, in which `identity/hung_former_address_is_never_skipped.py` failed.

- **Symptom.** n1 is down, n2 runs at a new address, and n0 restarts. A write with `timeout=20s` gets 503 at once, because "nodes [n1, n2] do not answer".
  With retries it succeeded after 5.9 s. The first write of `identity/replaced_process_revalidates_old_disk.py` got the same 503.
- **Cause**, read in the code. `LeaderCall` fails a call as soon as a round of probes finds no majority. A peer that the new process has not reached yet counts as absent.
- **Fix.** None was tried.
- **Test.** `identity/hung_former_address_is_never_skipped.py` is expected to fail.
