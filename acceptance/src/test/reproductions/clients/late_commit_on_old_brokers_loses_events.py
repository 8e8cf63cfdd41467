"""clients-4 (K8): on Kafka 2.4, a late EndTxn request commits a cursor without its events, and the
relay is killed before it writes them.

--control drops the delayed request. Needs OLD_KAFKA_CLASSPATH; see kafka_support.py.
"""

from kafka_support import OldKafka
from relay_loses_events_after_late_commit_request import main

from cluster import run_reproduction

run_reproduction(lambda: main(OldKafka, kills_relay=True))
