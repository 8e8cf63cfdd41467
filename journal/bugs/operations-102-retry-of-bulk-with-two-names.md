# operations-102: after the upgrade from 0.1.0, the retry of a saved bulk gets a 422

A model found it at e92e15d6. 0.4.0 has it too.

- **Symptom.** 0.1.0 saves a bulk with a header key that writes one id through an alias and then through its index. The identical retry gets 422 for both items. Nothing is written twice.
- **Cause.** 0.1.0 numbers the items of one id in the request's order. Later releases number direct items first, so each item found the other's outcome.
- **Fix.** While an index may hold outcomes of level 1, an item whose two numbers differ is looked up under both, the current one first. Only an outcome without a name and with the item's
  content answers, so the outcomes of this release are never exchanged. Two items with equal content still get each other's answer, because 0.1.0 and 0.2.0 store the same rows for them.
- **Test.** `upgrade/upgrade_refuses_retry_of_bulk_with_two_names.py`. The simulator cannot store an outcome without a name.
- **Cost.** Two more reads for such a bulk, for twice the retention after an upgrade from level 1 or a restore.
