# operations-112: `load` refuses its own corrected file of rejected rows

Open; no fix was tried. A model tester found this regression of the fix of clients-200, with `load/rejected_row_file_is_refused_for_short_row.py`, which is expected to fail.

Surplus delimiters count as a file's format if ten rows have them for each shorter row. In the file of rejected rows, a short row is no longer that rare, so the regular rows count as shifted.
The likely fix is to omit the accepted surplus cells when a subset is written. The marker `(surplus cell)` also makes invalid CSV after a quoted last cell.
