"""operations-23 (O5): an alias moves to a restore of a restore, and the retry of a lost write is
not applied.

--control restores the index once, under its own name.
"""

from lost_write_is_not_reapplied_after_restore_as import main

from cluster import run_reproduction

run_reproduction(lambda: main(restores_twice=True))
