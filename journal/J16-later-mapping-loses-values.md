# J16: a later mapping exceeds the analysis limits, and searches miss a document

Found by a review; a model tester of recorded histories reproduced it.

## Symptom

A field was mapped with n-grams after a large document was written. After a restore, a search on another field missed that document.

## Cause

The restore analysed it under the later mapping, which used up the term budget of the whole document.

## Fix

The mapping history of [operations-10](operations-10-restore-ignores-mapping-history.md): a document is indexed only under mappings that validated it.

## Test

The tests of operations-10, and the reproduction `j16_later_mapping_loses_values.py`.

## Cost

As for operations-10.

## Rejected options and remaining cases

- **Remains:** the same restore from a backup without histories. A budget for each field would limit the loss to that field, but would no
  longer bound the memory of a document, and replicas of two releases would index it differently.
- **Remains:** if indexing a saved document throws, it is found by id only, and only the log tells. No input is known that does so.

Since 0.4.0, the restore of a backup without histories stops first, and names the document; see [first-level-backups](first-level-backups.md).
