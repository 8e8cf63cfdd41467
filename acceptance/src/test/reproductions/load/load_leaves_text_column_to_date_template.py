"""clients-111 (C8): with dynamic_date_formats and a template for dates, a text column whose first
cell is a date becomes a date, and its other rows are rejected.

--control has no template.
"""

from load_leaves_text_column_to_date_detection import main

from cluster import run_reproduction

run_reproduction(lambda: main("date"))
