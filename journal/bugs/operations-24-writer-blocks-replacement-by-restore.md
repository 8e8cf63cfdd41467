# operations-24: one client write defeated the documented "delete, then restore" procedure

A model tester of the area `operations` found it on release 0.2.0; see section 24 of [its findings](../findings/operations.md).

- **Cause.** The write created an index under the alias's name. It had no consumer, and made the restore fail.
- **Fix.** A write creates no index under the name or an alias of a deleted index that once had a consumer. It gets a 404 until the index is restored or created.
- **Test.** `RestoreIT.writeDoesNotCreateADeletedIndexThatHadAConsumer`. `writer_blocks_replacement_by_restore.py` required the write to succeed; it now repeats
  a refused write after the restore, and checks its event.
- **Cost.** It needs feature level 2. A program that deletes such an index must create the next one with `PUT`.
- **Rejected on paper.** Refusing the name of every deleted index would break programs for OpenSearch that use no feed. For those, a write still
  creates the index and `restore` fails, but no event is missed.
