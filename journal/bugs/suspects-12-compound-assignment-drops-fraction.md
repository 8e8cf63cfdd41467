# suspects-12: `price -= 0.5` saved 19 for 20

A model tester ran that script on a `double` field. The result was cast to the type of the stored JSON number, as in Painless, so a reprice cut
every whole price to a whole number, and the feed reported it.

The result now keeps its fraction. A general refusal was rejected, because it would end a reprice at the first whole price. In a field of an
integer type, the statement gets a 400, since 19.5 would be indexed as 19. A whole operand such as `1.0` is added exactly; it went through a
`double` before, which changed integers above 2^53.

The tests are rows of `UpdateScriptTest`. The cost is one more difference from OpenSearch.
