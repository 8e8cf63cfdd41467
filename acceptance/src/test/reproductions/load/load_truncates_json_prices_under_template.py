"""clients-59 (C8): under a template for decimals, NDJSON whose first price is whole gets a long
field.

--control omits the template.
"""

from load_truncates_prices_under_template import main

from cluster import run_reproduction

run_reproduction(
    lambda: main("listings.ndjson", '{"price":20}\n{"price":19.99}\n{"price":19.75}\n')
)
