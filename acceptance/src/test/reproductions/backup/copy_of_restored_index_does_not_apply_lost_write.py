"""operations-120 (O5): restored_copy_no_longer_applies_lost_write.py, with a source that is itself
a restore.
"""

from restored_copy_no_longer_applies_lost_write import main

from cluster import run_reproduction

RUNS_IN_CI = True

run_reproduction(lambda: main(restores_source=True))
