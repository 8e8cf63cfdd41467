# operations-102: after the upgrade from 0.1.0, the retry of a saved bulk gets a 422

Open; no fix was tried. A model found it at e92e15d6, with `upgrade/upgrade_refuses_retry_of_bulk_with_two_names.py`, which is expected to fail. 0.4.0 has it too.

- **Symptom.** 0.1.0 saves a bulk with a header key that writes one id through an alias and then through its index. The identical retry gets 422 for both items. Nothing is written twice.
- **Cause**, read only in this release's code. `MutationFactory.Template.computeOccurrence` numbers direct items before those through an alias; 0.1.0 probably used the request's order.
