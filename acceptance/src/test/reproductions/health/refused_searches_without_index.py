"""J18 (L9): health stays green while searches without an index in their path get 429 before they
are parsed.

--control holds no idle connections.
"""

from refused_searches_leave_health_green import main

from cluster import run_reproduction

run_reproduction(lambda: main("/_search"))
