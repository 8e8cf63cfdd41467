# connectors-8: `--date-format` was ignored for a field with a format

Found by a tester, which is a model, with `load/load_ignores_date_format_of_formatted_field.py`.

`20240131` was indexed in 1970, and `01/02/2024` swapped its day and month. The field's format was selected before the option was looked at.

The option now reads the cell, and the date is written in a form that the field reads as the same instant. A pattern for the whole file may be meant for other columns, so it never overrules the field:
if they disagree, the load stops. An option for a column that it cannot convert is refused too, which costs such commands an error. A pattern for the whole file that matches nothing keeps its warning,
because the file of rejected rows is loaded with the same options. The tests are in `ExactValuesTest`, from `aDateFormatAppliesToAFieldWithItsOwnFormat` on.
