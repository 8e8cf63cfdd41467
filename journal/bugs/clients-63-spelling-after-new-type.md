# clients-63: after a change of type, a respelled row was doubled

- **Found by** a model tester of the [revised ids](../load-identity.md#the-revision), which caused it.
- **Cause.** The id log led only from a text to its document, not from the id that the text derives under the new type.
- **Fix.** An entry has both ids, and a row with new text takes the document of an entry with its derived id.
- **Test.** `LoadIdentityIT.otherOptionsAndSpellingsAddNoRowAfterAChangeOfType` and `load_doubles_retyped_rows_after_respelling.py`.
- **Cost.** A further entry for each row after a change of type. A row whose type and spelling both change between two loads is still new, as in 0.2.0.
- **Planted again.** The Java test fails with the fix disabled.

**Outcome:** ended by [ids from content](../load-content-ids.md). The respelled file is refused, and `--append` compares values without their types.
