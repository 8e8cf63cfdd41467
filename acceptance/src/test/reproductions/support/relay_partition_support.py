"""Shared by the reproductions of the relay's choice of partitions."""

import collections
import subprocess

from clients_support import SUPPORT_DIRECTORY
from kafka_support import write_documents

from cluster import send_checked, wait_until


def run_partition_tool(kafka, *arguments):
    command = [*kafka.java, "-Dorg.slf4j.simpleLogger.defaultLogLevel=error"]
    command += [SUPPORT_DIRECTORY / "KafkaPartitions.java", kafka.bootstrap_servers, *arguments]
    return subprocess.run(command, stdout=subprocess.PIPE, text=True, check=True).stdout


def relay_edits(url):
    """Edits 40 documents, and waits until the relay has committed their events."""
    write_documents(url, "listings", 40)
    wait_until(
        lambda: send_checked(url, "GET", "/_feed/listings")["lag_events"] == 0, 150, "lag of 0"
    )


def find_moved_documents(kafka):
    """Returns a description of the documents whose events are in several partitions, or None."""
    partitions, lines = (
        collections.defaultdict(set),
        run_partition_tool(kafka, "events").splitlines(),
    )
    for key, partition in map(str.split, lines):
        partitions[key].add(partition)
    moved_count = sum(len(each) > 1 for each in partitions.values())
    summary = (
        f"{len(lines)} records; {moved_count} of {len(partitions)} documents are in two partitions"
    )
    print(summary)
    return summary if moved_count else None
