"""clients-3 (W1): a bulk item with a UUIDv7 key and no id is saved at feature level 1, and its
retry with other bytes writes again.

--control saves it with this build.
"""

from history_support import create_uuid7
from respelled_retry_of_level_1_item_writes_again import main

from cluster import run_reproduction

run_reproduction(lambda: main(create_uuid7()))
