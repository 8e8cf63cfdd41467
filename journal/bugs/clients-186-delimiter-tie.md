# clients-186: a tie between delimiters was guessed

Found by a model tester, on real processes.

- **Symptom.** The header `title;price, EUR` was split at the comma, with exit code 0.
- **Cause.** The first of equally frequent delimiters won.
- **Fix.** `CsvDelimiters` takes the one that most of the first 1,000 lines fit, and stops if they fit two. Stopping at every tie would refuse files whose rows are not ambiguous.
  A file of rejected or new rows declares a tied delimiter with `sep=`.
- **Test.** `RecordBoundariesTest.theRowsDecideATieBetweenDelimiters`, and `load/load_guesses_delimiter_on_tie.py`.
- **Cost and limits.** A file that fits both needs `--delimiter`.
