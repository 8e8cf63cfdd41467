"""limits-21 (B1): underscores_delay_indexing.py, with hyphens under a `mapping` character filter
whose key has 20,000 hyphens.
"""

from underscores_delay_indexing import main

from cluster import run_reproduction

run_reproduction(lambda: main("-" * 9, mapping_rule="-" * 20_000 + "b=>x"))
