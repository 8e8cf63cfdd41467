# L15: an outcome without a name answers the second half of a dual write

A model reviewer found it among the documented limits. **Open.** `retries/nameless_outcome_drops_dual_write.py` is expected to fail.

Below level 3, releases up to 0.4.0 store no name with an outcome unless an alias has left the index. These two histories then leave the same rows, and end with the same request:

| Before the upgrade and the switch, the key was sent to | The request through the alias must |
|---|---|
| The alias, and the response was lost | Get the stored answer |
| The index's own name, as the first half of a dual write | Get a 422, so that the client sends it with a new key |

No fix serves both. The review proposed the 422 for both. That refuses every retry of such a write across a switch, which the manuals since 0.2.0 promise to answer,
and a client that then follows the 422 with a new key writes twice. It was not built, because it exchanges the rare history for the common one.
In the second history, the write did reach the alias's write index of that time. The case ends one retention after the upgrade.
