# core-96: `-= 0.5` on a stored `20.0` in an integer field gets 200

- **Found by:** A tester, which is a model, on real processes.
- **How it showed:** The source had 19.5, and the index 19.
- **Cause:** `Assignment` asked for the field's type only if the stored value was spelled as an integer.
- **Fix:** A fractional operand is refused in an integer field whenever the result has a fraction. A stored 19.5 can still change by 1, or by 0.5 to a whole number.
- **Test:** `refusesAFractionInAnIntegerThatIsSpelledAsADecimal` and `writes/script_fraction_on_decimal_spelling.py`.
- **Cost:** None.
