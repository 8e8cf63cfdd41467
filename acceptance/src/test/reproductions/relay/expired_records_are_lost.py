"""J7 (K8): records without a commit marker expire while the relay is down, so it must send
their events again.

--control omits the relay's kill, and the expiry. Needs KAFKA_CLASSPATH.
"""

from relay_loses_events_after_lost_commit_marker import main

from cluster import run_reproduction

run_reproduction(lambda: main(expires_records=True))
