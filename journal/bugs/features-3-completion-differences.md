# features-3: `skip_duplicates` returned a document several times

A document with the inputs "lamp", "lamp oil" and "lamp shade" filled three options. The manual and OpenSearch have one for each document.
`BestCompletions` keeps either one result for each document or one for each text.

| Option | Outcome |
|---|---|
| Apply both rules on each node | Not built. If another node has a better score for a document's text, the document's next input is lost, so the answer depends on placement. |
| **Drop repeated documents on the coordinator** | Built. If fewer than `size` remain, it asks for four times as many texts, up to 1,000. |

`SearchBoxIT` has the test. `CompletionTest` has two smaller bugs: `"fuzziness": "AUTO:3,6"` got a 400, and a fuzzy match overflowed a context's `boost` near 2^31 to a negative score.

The same comparison showed differences that remain. A fractional `weight` and a numeric `input` are accepted, and with `unicode_aware`, a fuzzy match of non-ASCII text scores higher than in OpenSearch.
