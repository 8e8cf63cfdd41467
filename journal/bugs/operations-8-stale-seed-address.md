# operations-8: a restarted node uses a seed's old address for good

Found by a model tester of the operator's tools.

## Symptom

A seed is replaced at another address. Another node restarts with its unchanged `seeds`, never reaches the replacement, and reports red.

## Cause

The configured address overrode the stored one until the registered address changed again.

## Fix

`PeerConnector` starts with the configured address. If the connection fails, or another node or process answers, it tries the
peer's published addresses in turn.

Rejected on paper: always preferring the stored address. If all nodes move at once, only `seeds` is right. `cedarline verify` also
puts its proxies in `seeds`; they accept every connection, so a cut link is not bypassed.

## Test

`IdentityAdmissionTest.registeredAddressReplacesASeedAddressThatAnotherNodeHasTaken`.

## Cost

With an outdated `seeds`, the first attempt after each start fails, within 2 s. An old address at which another program accepts connections is not skipped.
