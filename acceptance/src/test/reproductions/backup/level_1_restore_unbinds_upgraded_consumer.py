"""operations-29 (H10, O6): the restore of a backup from feature level 1 unbinds a consumer of
0.1.0 from its alias.

--control uses feature level 2, and a consumer of this build.
"""

from restore_unbinds_upgraded_consumer import main

from cluster import CONTROL, run_reproduction

run_reproduction(lambda: main(uses_first_level_backup=not CONTROL))
