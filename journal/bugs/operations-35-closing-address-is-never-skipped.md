# operations-35: a seed address that closes its connections is never skipped

Found by a model tester of the operator's tools. A node had moved, and a port forwarder without a backend stayed at its seed address.
A restarted peer never found it, so writes failed although a majority ran.

**Cause.** `OutboundConnection` tried the next address after a refusal or a timeout, but not after a close, a reset or a TLS error.

**Fix.** Each of those selects the next address too, unless the peer had accepted the hello.

**Tests.** `IdentityAdmissionTest.registeredAddressReplacesASeedAddressThatClosesConnections` and
`identity/closing_former_address_is_never_skipped.py`.

**Cost.** None.
