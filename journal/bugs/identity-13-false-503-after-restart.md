# identity-13: a restarted node answers 503 although it has a majority

Found by a model's run of all reproductions on c592f110, in which `identity/hung_former_address_is_never_skipped.py` failed.

- **Symptom.** n1 is down, n2 runs at a new address, and n0 restarts. A write with `timeout=20s` gets 503, because "nodes [n1, n2] do not answer".
  With retries it succeeded after 5.9 s. The first write of `identity/replaced_process_revalidates_old_disk.py` got the same 503.
- **Cause.** `ProbeHistory` counted probes that had never left the node. The transport needs 6 s to give up a seed address at which a hung process accepts
  connections, and 3 s to admit the successor of a hung process. Both exceed the 2 s after which a node counts as unreachable.
- **Fix.** A probe does not count while `Transport.isConnecting`: no handshake with the peer has succeeded, and one of its addresses has not failed yet.
- **Test.** Both scripts; the second no longer repeats its first write. `NettyTransportTest` checks `isConnecting`.
- **Cost.** If a node starts while a majority is really gone, its first fast refusal comes later: by up to 2 s for each address that drops packets, and 6 s for each that hangs.
  A refused connection costs nothing.

A fixed delay after the start was rejected, because it would also delay the refusal for closed ports, and would miss a peer that gets a new address later.
