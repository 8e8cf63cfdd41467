"""W3, W8, O7: release 0.1.0 saved a bulk that writes one id through an alias and then through its
index. After the upgrade, the identical retry gets a 422 for both saved items.

--control uses the alias for both items. EXECUTABLE selects the later release.
"""

from two_names_support import check_retry_after_upgrade

from cluster import run_reproduction

run_reproduction(lambda: check_retry_after_upgrade(second_price=2))
