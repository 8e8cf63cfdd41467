"""limits-26 (L1, W14): slow_filters_delay_filtered_bulk.py, with updates instead of the reads."""

from slow_filters_delay_filtered_bulk import main

from cluster import run_reproduction

run_reproduction(lambda: main("_update/wide"))
