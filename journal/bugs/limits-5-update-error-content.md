# limits-5: a credential with only `write` read stored values from an update's error

**Found by** a model tester of limits and access control, on real processes of 596f9e9.

**Symptom.** The update `{"doc": {"seller_location": {"x": 1}}}` got a 400 that quoted the stored coordinates.

**Cause.** A shard validates the merged document, and its reason reached the client unchanged.

**Fix.** Without the role `read`, a failed update keeps its status and type, and gets a fixed reason, unless the status is 404, 409
or 422. The field's name is withheld too, because a name can be stored content. The HTTP layer redacts, so this also covers stored
outcomes, a retry by another credential, and leaders of 596f9e9.

**Test.** `AccessControlIT.showsTheReasonOfARefusedUpdateOnlyToReaders`, for single and bulk updates. Its first version took the
index name of another test in that class, which then failed.

**Cost.** A writer no longer learns which of its own values was wrong.

**Not covered.** `detect_noop` still tells a writer that a value which it sent equals the stored one. A wrong guess is a write, with an event.

## Outcome in 0.4.0

`detect_noop` needs the role `read`. A bulk with such an item gets a 403 as a whole, as with `_source`.
`AccessControlIT.comparesAnUpdateWithStoredValuesOnlyForReaders` tests both forms.
