# features-2: a `term` suggestion got a 400 during a synonym update

Each node analyses the text, and the coordinator refused to sum answers with different tokens. That check was meant for indices with different analyzers, but nodes also apply new synonyms
at different times. On four nodes, 11 of 2,154 suggestions failed during 313 updates.

| Option | Outcome |
|---|---|
| Answer 503, or repeat the request until the nodes agree | Not built. A node can lag for any time. |
| Analyse on the coordinator | Not built. The suggester would have to resolve aliases and points in time to a schema itself. |
| **Repeat the request once, with the tokens of one node** | Built, for answers from the same index. Different indices still get the 400. |

`SearchBoxIT` requests suggestions during 100 updates.
