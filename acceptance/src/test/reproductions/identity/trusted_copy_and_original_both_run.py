"""J9, identity-1 (R3, B1): an operator overrides `trust-disk`'s refusal of a copied disk, and later
starts the original again.

--control lets the peer see the move.
"""

from moved_and_trusted_node_returns import main

from cluster import run_reproduction

run_reproduction(lambda: main(overrides_refusal=True))
