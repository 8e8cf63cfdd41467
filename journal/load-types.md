# The loader's column types

## Problem

The loader tried to predict what dynamic mapping would make of a column, and to steer it: it sent `20` as `20.0` to select a template, mapped
`copy_to` targets, and fell back to dynamic mapping without the role `admin`. Each fix caused the next bug: clients-59 was followed by 60, 64, 65, 67,
69, 71, 82, 91, 101, 102, 103 and 110. Release 0.3.0 still had nine open: clients-6, 59, 90, 92, 111, 112, 120, 121 and 122.

## Options

| Option | Result |
|---|---|
| Predict better | Tried through the bugs above. A CSV cell has no JSON type, so "the template that would match" is not defined. |
| Stop for every unmapped field in an index with templates | Simplest, but NDJSON under a template such as "strings are keywords" needs no inference, and would newly need `admin`. |
| Stop where a type must be inferred and a rule applies (chosen) | The prediction survives only as a printed proposal, where a mistake writes nothing. |

For NDJSON, the question is whether the order of the values matters: if all kinds of values in a field select one definition, the server maps it as it would for `_bulk`.

## Changes of the mappings

Checkpoints used to store the column types and impose them on a resumed load, which kept the bytes of the batch in flight but stored `1.10` as 1.1 in a keyword.

| What to compare | Result |
|---|---|
| The whole mappings, or their version | Any other writer's dynamic field, and an NDJSON load's own, would stop the load. |
| The predicted type of every NDJSON field | The prediction would have to equal the server's date detection exactly, or loads would stop for no reason. |
| The types that decide the bytes (chosen) | A pure function of the file and the mappings. An unmapped column counts with its inferred type, so a node that has not yet seen the load's own `PUT _mapping` gives the same digest. |

The comparison costs no request: it uses the response that already confirmed the index's UUID after each batch. It follows the batch, so that a change during the last one is noticed.
Preventing the batch instead would need a mapping version in every bulk action, and the rows of earlier batches would still have the old values.

## Values from exports

| Case | Decision |
|---|---|
| Leading zeros in a numeric field | The row is rejected, also for `01` as a month. The loader cannot tell padding from a code. |
| `t` and `f` | A boolean only if both occur and nothing else does. With the usual tolerance of one misfit, `f, f, m` would be a boolean. A column with only `f` stays text, with a warning. |
| `price` beside `price.net` | The load stops and names both. Renaming one would be a guess about the user's queries. |
| `45.000` beside `"19,99"` | The load stops. Reading it as 45000 would be wrong for a file that mixes coordinates with local prices. |
| Floating-point rounding | Not a rejection, because 0.1 has no exact `double` either. CSV columns are inferred as `double`, never `float`. |
| Extended JSON | Unwrapped without an option, because an object whose only key is `$oid` or `$date` has no other likely meaning. |

The first proposal for `2, 10.5, "n/a", "n/a"` under a numeric template with `ignore_malformed` was `text`, which repeated clients-65. The reproduction scripts found it,
because they load with the proposal and then check the hits.
