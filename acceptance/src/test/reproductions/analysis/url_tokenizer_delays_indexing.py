"""limits-2 (B1): underscores_delay_indexing.py, with punctuation under uax_url_email."""

from underscores_delay_indexing import main

from cluster import run_reproduction

run_reproduction(lambda: main("!" * 10, "uax_url_email"))
