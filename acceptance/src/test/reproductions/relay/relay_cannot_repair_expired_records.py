"""J7 (K8): records whose commit marker was lost expire before the relay restarts, so no reader has
ever seen their events.

--control omits the relay's kill, and the expiry. Needs KAFKA_CLASSPATH.
"""

from relay_loses_events_after_lost_commit_marker import main

from cluster import run_reproduction

run_reproduction(lambda: main(expires_records=True))
