"""clients-63 (C7): a row without an id is doubled if a column's type and a cell's spelling both
change between two loads.

--control omits the rollover.
"""

from load_doubles_retyped_rows_after_respelling import main

from cluster import run_reproduction

RUNS_IN_CI = True
run_reproduction(lambda: main(loads_in_between=False))
