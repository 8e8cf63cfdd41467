# clients-133: the mappings that a load prints

## Problem

Without the role `admin`, `load` printed mappings for an administrator. It added the [marker of an inferred integer](../inferred-integers.md)
only to its own request, so a field that was created from the printed text indexed a later `1.5` as 1. The proposals for `dynamic: strict` and for
templates had the same gap, for every credential. Those also advised `--mappings`, which gave a credential without the role a bare 403,
even after an administrator had added the fields.

## Options

None needed a measurement.

| Option | Verdict |
|---|---|
| Print the request's body after a 403 | Leaves the proposals unmarked. |
| Print `"coerce": false` | It also refuses `"20"`, so the field would depend on who ran the load. |
| Mark the definition where it is inferred, in `NewFields` | Chosen. One text is sent and printed. An integer that a template selects for any value stays unmarked, by the server's own function. |
| After a 403 for `--mappings`, continue if the index seems to have them | The client would have to repeat the server's merge, and `GET _mapping` hides the marker. That is a guess. |
| Name the role in the proposal, and explain the 403 | Chosen. The creation of a missing index had the same bare 403. |

`LoadWithoutAdminRoleTest` and `NewFieldsTest` cover it.
