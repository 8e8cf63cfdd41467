"""J19 (S9): pages beyond a `rescore` window repeat hits if their `size` changes.

--control uses a window that covers both pages.
"""

from rescored_pages_repeat_hits import main

from cluster import run_reproduction

run_reproduction(lambda: main(page_bounds=((0, 2), (2, 8))))
