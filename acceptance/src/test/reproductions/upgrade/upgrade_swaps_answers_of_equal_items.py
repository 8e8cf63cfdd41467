"""operations-102 (W3): release 0.1.0 saved a bulk that writes one id with equal content through an
alias and then through its index. After the upgrade, the items of its retry swap their answers.

--control uses the alias for both items.
"""

from two_names_support import check_retry_after_upgrade

from cluster import run_reproduction

run_reproduction(lambda: check_retry_after_upgrade(second_price=1))
