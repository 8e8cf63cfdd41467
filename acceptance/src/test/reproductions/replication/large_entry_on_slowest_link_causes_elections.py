"""core-25 (W14): a message that needs over 5 s on its link, here of 8 Mbit/s, causes elections.

--control uses links of 100 Mbit/s.
"""

from large_entry_on_slow_link_causes_elections import BYTES_PER_SECOND, main

from cluster import CONTROL, run_reproduction

run_reproduction(lambda: main(BYTES_PER_SECOND if CONTROL else 1_000_000))
