"""operations-5 (O5, H11): after the restore of a backup of 0.2.0, a retry through a moved alias
writes again.

--control retries in the original cluster.
"""

import os

from restore_forgets_alias_switch import main

from cluster import run_reproduction

run_reproduction(lambda: main(os.environ["PREVIOUS_CEDARLINE"]))
