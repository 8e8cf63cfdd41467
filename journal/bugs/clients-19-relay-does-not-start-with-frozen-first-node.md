# clients-19: One bad node stops the relay's start, or a load, although other URLs are healthy

A model tester of the area `clients` found it on real processes of release 0.2.0. Section 19 of [its findings](../findings/clients.md) has the
trigger, and a cause that was read in the code but not confirmed.

- **Cause.** The relay's first request had 10 s for retries, but one attempt takes 60 s; the loader's had no retries. Each of a load's
  concurrent bulks also advanced one shared node index, so an even number of failures returned to the same node.
- **Fix.** Both commands begin with `selectResponsiveNode`. A retry leaves a node only if it is still the current one. The loader retries all its other requests.
- **Test.** `NodeFailoverTest`, `relay_does_not_start_with_frozen_first_node.py` and `load_retries_only_on_isolated_node.py`.
- **Cost.** With several URLs, one `HEAD /` at the start.
