# clients-62: after a change of type, a new option doubled rows

- **Found by** a model tester of the [revised ids](../load-identity.md#the-revision), which caused it.
- **Cause.** An entry of the id log did not count under other options, even if all its values were equal.
- **Fix.** Equal values suffice.
- **Test.** `LoadIdentityIT.otherOptionsAndSpellingsAddNoRowAfterAChangeOfType` and `load_doubles_retyped_rows_after_new_option.py`.
- **Cost.** None.
- **Planted again.** The Java test fails with the fix disabled.
