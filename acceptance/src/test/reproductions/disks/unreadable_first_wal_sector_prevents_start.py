"""core-16: after a reboot, an unreadable first sector of log/wal stops every start, although peers
have the data.

--control injects no fault.
"""

from unreadable_wal_sector_prevents_start import main

from cluster import run_reproduction

run_reproduction(lambda: main(damages_first_sector=True))
