"""operations-120 (O5): copy_of_restored_index_does_not_apply_lost_write.py, with a backup of
feature level 3.

--control runs at the newest level, and omits the last backup and restore.
"""

from restored_copy_no_longer_applies_lost_write import main
from third_level_support import form_upgraded_cluster

from cluster import run_reproduction

run_reproduction(lambda: main(restores_source=True, form_source=form_upgraded_cluster))
