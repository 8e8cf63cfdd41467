# clients-61: after a restore, an earlier target of a link was doubled

- **Found by** a model tester of the [revised ids](../load-identity.md#the-revision).
- **Cause.** A target with only new rows began new ids in the restored index. The checkpoints of other indices were then no longer searched for that link.
- **Fix.** They are, and the index is asked which of the two files a content continues, as after a rename onto a loaded path.
- **Test.** `LoadIdentityIT.anEarlierTargetOfALinkKeepsItsIdsInACopyOfItsIndex` and `load_doubles_earlier_link_target_after_restore.py`.
- **Cost.** A further pass for such a link, and a stop if a content has rows of both files.
- **Planted again.** The Java test fails with the fix disabled.
