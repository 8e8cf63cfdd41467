# connectors-16: the file of new rows omitted distinct rows

Found by a tester, which is a model, with `load/new_row_file_omits_distinct_rows.py`.

`02134` counted as a repeat of `2134`, and two zone offsets as one time. The comparison ignored types, "because a wrong match only causes a refusal". That stopped being true when the
refusal began to offer a file of the other rows.

Values are now compared by the current types. The comparison without types remains only for documents whose conversion may have lost something: those with ids of 0.3.0, and those with a number in a
text field. A repeat counts as confirmed only if the second half of a 128-bit hash matches too. Every other match goes to a separate file, which also catches a collision of the 64 bits in an id.

The tests are `ValueHashesTest`, `LoadRepeatIT.rowsThatDifferInALeadingZeroOrAZoneOffsetAreNew` and `aRowThatMatchesOnlyRegardlessOfTypesGoesToAFileOfItsOwn`.
It costs four joins instead of two, and up to twice the temporary disk space.
