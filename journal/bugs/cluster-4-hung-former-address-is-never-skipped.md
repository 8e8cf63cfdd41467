# cluster-4: hung former address is never skipped

Found by a model tester of node identity, on real processes. Release 0.2.0 has it too.

- **Symptom.** A hung node is replaced at another address: a peer that restarts keeps trying the hung one, so a running majority can refuse writes.
- **Cause**, read in the code. `OutboundConnection.Session.checkLiveness` calls `fail`, not `failAtAddress`, so an address that accepts connections but never answers stays selected.
- **Fix.** A handshake that times out selects the next address. A timeout on an established connection does not, because the peer was found there.
- **Cost.** Each attempt at the hung address still takes about 6 s.
- **Test.** `IdentityAdmissionTest.registeredAddressReplacesASeedAddressThatNeverAnswers` fails without the fix. `hung_former_address_is_never_skipped.py` passed its one run.
