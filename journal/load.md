# Loading a file exactly once

A load that is killed must resume without a second document or feed event, although it cannot know
which requests in flight were applied. The options were weighed by reasoning, not measured.

| Option | Fails when |
|---|---|
| Write every row again by id | Each row is a second event. |
| Keys from the file's hash and the row number, no state | The server forgets keys after the retention, and silently writes again. |
| One UUIDv7 time for the whole load | A late resume is refused even for rows that were never sent. |
| A checkpoint with fresh UUIDv7 keys for each batch | Chosen. After the retention only one batch is uncertain, and the server says so. |

The price is a barrier and two small synced writes for each batch. The barrier also keeps the order per id.

Ids for rows without one could come from the row number, but then inserting a row shifts all later ids.
They come from the content and its occurrence number instead. The path is included, so that equal rows
of two files are two documents: a visible duplicate is better than a dropped row.

The first version restarted whenever `--restart` was given, so repeating a killed command with that
flag would have doubled events. It now resumes an unfinished load.

## CSV types

Dynamic mapping takes the first value: a price of 20 maps a `long`, and 19.99 is then truncated in the
index. Hence a first pass over the whole file. It also moves every ambiguity to before the first write;
after a partial load, a second run with the right option would write the other rows twice.

Lenient quoting was rejected: `1,"foo,5` and `2,"bar",6` on two lines would read as one valid row.

118 respellings of a small CSV and a small NDJSON file were loaded, and their documents and mappings
compared. 64 gave the expected result, and 19 a message with the cause. Five differed without a warning:

| Variant | Outcome |
|---|---|
| `1 200` made a column `double` | Fixed. |
| `12.0` makes it `double` | Kept: `10.00` is usually a price. |
| An extra column, or an extra key, is loaded | Intended. |
| A spreadsheet's day count is a number | Cannot be told from one. A mapped date rejects it. |

The rest were deliberate changes of content, values kept as typed, or came with a warning.

## Real files

The Lazada, Shein and Shopee samples in github.com/luminati-io/eCommerce-dataset-samples (1,000 listings
and 2.4 to 3.3 MB each) load without options or rejections. Columns such as `100%` and `3.13 hours`
become text with a warning. JavaScript's `Mon Oct 19 2020 10:23:17 GMT+0000 (...)` stays text without
one. `Product Dataset.csv` of github.com/etano/productner is refused until its encoding is named, and
then loads all 1,081 rows. A search of the Shein listings by word and price range found the same two
rows as a scan of the file.
