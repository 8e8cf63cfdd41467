"""J40 (W3, H11, O7): the retry of a UUIDv7 key writes again after an alias switch under 0.1.0.

--control switches the alias after the upgrade.
"""

from history_support import create_uuid7
from upgrade_forgets_alias_switch import main

from cluster import run_reproduction

run_reproduction(lambda: main(create_uuid7()))
