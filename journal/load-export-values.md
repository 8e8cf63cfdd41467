# Values that exports made `load` misread

The input was output of PostgreSQL (`COPY` as CSV and text, `row_to_json`) and MySQL (`INTO OUTFILE`, `--batch`, `JSON_OBJECT`), and model-written files in
the forms of spreadsheets and MongoDB. Each was loaded into one node, and the stored documents were compared with the file. The first six cases exited with 0.

| Input | Was | Decision | Other options |
|---|---|---|---|
| `4.00638E+12` in a `long` | 4006380000000 | The row is rejected. | Rejecting every exponent would reject the exact `1e+05`. Only an upper-case `E`, at most six digits and an exponent from 11 count. A new column gets only a warning, because measurements look the same. |
| A MySQL `SET`, `10,20`, beside `19.99` | 10.2 | The load asks for mappings. | Text would be wrong for local prices beside coordinates, and `--decimal-separator` applies to the whole file. Files with semicolons are exempt for that reason. |
| `31.01.2024 10:00-12:00` | 22:00 UTC | Not a date without `--date-format`. | Refusing all offsets after minutes would also refuse `+01:00`, which has one reading. |
| `1/31/85` with `M/d/yy` | 2085 | The load stops from 50 on. | Any pivot year is wrong for birth dates or for expiry dates, and one that follows the clock would change the bytes of a resumed load. Stopping at every `yy` would refuse `1/31/24`. |
| `2024-01-00` among NDJSON dates | `text` if it arrived first, otherwise `date` | It is a misfit, so the field is mapped first. | The loader's regular expression accepted dates that the server refuses. A stricter one would still miss `2023-02-29`, so the server's parser decides. |
| `1/31/24`, `… 10:30:00 UTC`, `… +0100` | Text, without a warning | `UTC` and an offset after a space are read. The others get a warning. | `1/2/24` has three orders as well as two centuries. |
| `+00:53:28`, `1e-300` from PostgreSQL | Text, or a rejected row | Both are read. | A positive exponent keeps two digits, because `12E345` is more likely a code. |
| `_id` beside `--id-field sku` | The mapper's error on each row | The rejection names both, and the remedy. | Dropping `_id` would lose it. |

## What remains

- A column of two-element lists in a file without a decimal point is still read as numbers; nothing in the file tells it from prices.
- One `12,5` decides a column whose other values are all like `1.234`.
- A two-digit year up to 49 that meant 19xx is read as 20xx.
- Backslash escapes stay as written, because a file does not say whether `C:\new` has one.

## A check under faults

A file of 30,000 rows with decimal commas, zero dates, `t` and `f`, and 30 padded codes was loaded while the loader was killed once, and paused during a rollover of
one of its columns. The load stopped, refused to resume, and after `--restart` all 29,970 documents had the expected values.
