# Refusing a key whose meaning is unknown

## Problem

A write through an alias finds its key in a former write index. It is a retry, or the second half of a dual write. Release 0.3.0 decided by the
times of the switches, after a Bloom filter of aliases had failed. That guess caused retries-11, core-50, [retries-13](bugs/retries-13-dual-write-after-second-switch.md),
[retries-14](bugs/retries-14-retry-after-clock-correction.md) and [core-52](bugs/core-52-replaced-write-index.md): two histories leave the same stored state, and need opposite answers.
An item that two bulks send under one header key ([J2](bugs/J2-shared-bulk-key.md)) is the same problem.

## Decision

An outcome records who stored it, and only the same sender gets it back as a success.

| Recorded | If it differs |
|---|---|
| 64 bits of the addressed name | In a former write index: 422 `idempotency_key_ambiguous_exception`, unless another index has an outcome of this name. |
| 64 bits of the whole bulk, for a header key | 422 `idempotency_key_shared_exception`, with the stored result. |

The cluster state and backups have no switch times any more.

## Options, compared on paper

| Option | Why not |
|---|---|
| Look in the current index first | One more read for every keyed write after a switch. It also gives a dual write's retry the other index's response. The current index is read last, and only after an ambiguous lookup. |
| Let that last lookup accept any name | This was the first draft. A lookup checks no fence, so a stale node could return a later direct write's 2xx, as in retries-12. |
| Apply a write whose key has another name and other content | Safe for that write, but one client would then get a 2xx or a 422 depending on its document. |
| Record the name in the current index's key | A retry that changes from the alias to its index would write again. |
| Compare the digest with single writes and item keys too | Those keys name one write, so a repetition is a retry by definition. |
| A new version of log entries, stored values and RPCs | Four formats for one field. The second word of the fingerprint selects its layout instead; an old hash equals a marker with probability 2⁻⁶³. |
| Keep switch times at feature level 2 | Two mechanisms for the length of an upgrade. |

## Feature level 2

Level 2 keeps the released layout, with 24 bits of the name, and only for writes to an index that some name has left. The rule is the same.
The former time bits are constants that make a leader of 0.3.0 skip an outcome of another name. The opposite constants would make it replay
that outcome, and so drop a dual write. The bulk's digest does not fit, so J2 and core-34 need level 3.

## Wrong guesses

The first draft compared only the upper 64 bits of two old fingerprints. `IdempotencyTest` failed; they are compared whole again.
It also omitted an update's `_source` from `earlier_result`. `history_check.py` reported two retries with another response, so the source is
now carried, within the same memory allowance as that of a replay.

## Cost

By the layout, a keyed outcome and its log record grow by 8 bytes, or 16 under a header key. The reuse of a key is detected by 64 bits instead of 128.
Throughput was not measured. A dual write needs two keys, and a partial resend under a header key must read `earlier_result`.

## Tests

`AliasSwitchTest`, `OutcomeLevelTest`, `IdempotencyIT`, and `retries/alias_switch_check.py` for an upgrade from 0.3.0 and its rollback.
