# clients-35 and core-20: a bulk stored the next action line as a document

- **Found by** a model tester of the clients, and by one of the core as core-20. After an empty line, a delete action overwrote a listing.
- **Cause.** `BulkParser` skipped blank lines before a document.
- **Fix.** If that skip reaches an action line, the whole request gets a 400. Failing the item alone, as OpenSearch does, was rejected on paper:
  blank lines are documented as accepted, so it would execute a document of that shape in a double-spaced body.
- **Test.** `BulkParserTest.refusesAnActionLineAfterAnEmptyDocumentButAcceptsOtherBlankLines`. Both scripts expected the item to fail alone;
  they now also accept a 400 that writes nothing.
- **Cost.** The other items are refused too, and so is such a document after a blank line.
