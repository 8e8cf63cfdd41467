"""clients-96 (C7): a nightly load through a link into a new index that has a document looks up all
rows once for each earlier night.

--control names the dated file instead of the link.
"""

from load_rereads_file_for_each_former_index import main

from cluster import run_reproduction

run_reproduction(lambda: main(is_empty=False))
