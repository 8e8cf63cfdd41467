"""limits-2 (B1): underscores_delay_indexing.py, with zero-width joiners for the underscores."""

from underscores_delay_indexing import main

from cluster import run_reproduction

run_reproduction(lambda: main("\u200d" * 6))
