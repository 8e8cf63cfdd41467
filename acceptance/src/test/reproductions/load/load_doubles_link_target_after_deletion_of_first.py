"""clients-80 (C7): without its state directory, `load` doubles the second target of a link if the
first target is deleted.

--control keeps both.
"""

from load_doubles_link_target_without_state import main

from cluster import run_reproduction

run_reproduction(lambda: main(deletes_first_target=True))
