# connectors-5: `load` rewrote the text of search box fields

Found by a tester, which is a model, with `load/load_changes_text_of_search_box_fields.py`.

`Lego™` became `LegoTM`. The loader listed the types that keep their text, and folded every other cell as it does a number. Two new types were missing from that list.

The list is now of the types that are converted, so an unknown type keeps its text. These two count as `text` in the digest of a load's mappings, so a load of 0.4.0 is not resumed with the other
conversion, and `--restart` replaces its documents. That refusal is the cost. The test is `ExactValuesTest.aTypeWithoutAConversionKeepsItsText`.
