# limits-15: the `classic` tokenizer split the 128th item of a list

- **Found by** a model tester of inputs and limits: `match` missed one of 200 part numbers delimited by `、`. A regression of limits-2's fix.
- **Cause.** `WordChainSplitter` ended a chain only at ASCII punctuation, ASCII space and CJK ideographs.
- **Fix.** It asks the tokenizer once which characters continue a word. Every other one, except a separator, ends a chain.
- **Test.** `LinearAnalysisTest.classicTokenizerKeepsTheItemsOfAListWithNonAsciiDelimiters`. Its first draft overlooked that a hiragana delimiter is a token too.
- **Cost.** The first use of the tokenizer scans 65,536 texts of three characters.
