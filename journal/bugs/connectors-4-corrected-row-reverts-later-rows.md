# connectors-4: a corrected row landed on later rows of its id

Found by a tester, which is a model, with `load/corrected_rejected_row_reverts_later_rows.py`.

Loading the corrected file of rejected rows restored an older price, and revived a deleted document. The file had every rejected row, whatever followed it.

| Option | Verdict |
|---|---|
| Add the later rows of the id to the file | They would be applied twice. |
| Hold back the later rows | It gives the result of the corrected original, but leaves valid rows unloaded, and needs one request for each row of an id. |
| Omit a row if its id occurs later | A rejected `index` and the `update` that then fails would be separated. |
| **Omit a row if a later row of its id was not rejected** | Chosen. The output names both lines. |

`SupersededRows` finds them in one further pass, which only a file with ids and rejections needs. A malformed row counts under each text that may be its id.
Two cases remain: a row whose id the correction supplies, and the rows that 0.4.0 rejected in a load that this release finishes, whose numbers it did not store.

The tests are `LoadRepeatIT.theFileOfRejectedRowsOmitsThoseThatALaterRowOfTheirIdFollows`, `noFileOfRejectedRowsIsOfferedIfLaterRowsFollowAll` and `RecordBoundariesTest`.
