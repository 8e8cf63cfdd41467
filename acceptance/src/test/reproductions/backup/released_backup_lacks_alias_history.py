"""operations-5 (O5, H11): after the restore of a backup of 0.2.0, a retry through a moved alias
writes again.

The backup does not record the switch, so the retry must get a 422 and change nothing.
--control retries in the original cluster.
"""

import os

from restore_forgets_alias_switch import main

from cluster import run_reproduction

run_reproduction(lambda: main(os.environ["PREVIOUS_CEDARLINE"], has_histories=False))
