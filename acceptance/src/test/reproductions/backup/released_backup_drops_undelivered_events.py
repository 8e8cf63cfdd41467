"""J6 (B2, X9): a backup of 0.2.0 lacks a consumer's undelivered events, and its status shows no
gap.

--control receives and commits the events before the backup.
"""

import os

from restore_drops_undelivered_events import main

from cluster import run_reproduction

run_reproduction(lambda: main(os.environ["PREVIOUS_CEDARLINE"]))
