# operations-38: a machine that was replaced under 0.2.0 was trusted

Found by a model tester of the operator's tools. It is a remainder of [operations-1](operations-1-former-data-path.md).

- **Symptom.** n2 moved under 0.2.0. After the upgrade and the raise, its old machine and a lagging n1 elected a leader, and lost an acknowledged write.
- **Cause.** Only a replacement that this release saw entered the superseded ids. An unknown continuity id was assumed to be new, and so suspect.
- **Fix.** The handshake carries the latest version of the cluster state in which the sender saw its own id registered. A peer whose later
  state registers another id refuses it as superseded. That also covers an id that is too old for the 256 which peers send to a wiped node.
  It applies only to a process that would replace the admitted one, so a restart on a current disk is unaffected.
- **Rejected on paper.** Comparing run numbers fails after a replacement with an empty disk. Refusing every unknown id that trusts its disk
  would stop a node that had rebooted, caught up and restarted while the peer was down.
- **Test.** `IdentityAdmissionTest.diskWhoseRegistrationWasReplacedIsRefusedWithoutASupersededId`; `machine_replaced_before_upgrade_is_trusted.py` passes.
- **Cost and limit.** One more number in a part of the handshake that 0.2.0 ignores. A machine that 0.2.0 replaced before it had stored its own
  registration is not recognised; that is read in the code.

## A machine without a stored registration

A disk whose stored feature level is 1 now loses its restart marker before the log opens, so it starts suspect. Every machine that 0.2.0 replaced has such a disk.

- **Rejected on paper.** Suspecting only a disk without a stored registration misses a peer that has not seen the replacement either. At later levels it would also undo a `trust-disk` that precedes the registration.
- **Cost.** The upgrade from level 1 already stops all nodes. It now also needs all of them to return, or `trust-disk`, as after a power loss.
- **Test.** `OldDiskTest.machineThatWasReplacedAtTheFirstLevelFormsNoMajorityWithALaggingPeer`.
