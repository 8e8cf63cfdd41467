# analysis-1: a text that ended in half of an emoji was not searchable

**Found by** `LinearAnalysisTest`, when its comparison for [limits-2](limits-2-quadratic-analysis.md) drew random code points.

**Symptom.** On 596f9e9, `"oak table \ud83d"` was saved, but a search for `oak` missed it. A client that truncates UTF-16 sends such text.

**Cause.** If a read ends in a high surrogate and nothing follows, Lucene's generated scanners report the end of the input without
scanning that read. That affects `standard`, `classic`, `uax_url_email` and `html_strip`. By the code, OpenSearch shares it.

**Fix.** `FinalSurrogateFilter` gives them U+FFFD for that surrogate. A refusal would have left the stored documents unsearchable.

**Tests.** `LinearAnalysisTest.textThatEndsInHalfOfACharacterKeepsItsWords` and `cut_character_hides_text.py`.

**Cost.** An existing index lacks those words until the document is written again or the index is rolled over, and a rebuilt replica
finds it meanwhile.
