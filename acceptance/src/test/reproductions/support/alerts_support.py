"""Builds and runs the example SavedSearchAlerts."""

import contextlib
import os
import re
import sqlite3
import subprocess
from pathlib import Path

from clients_support import find_java, read_classpath
from search_support import create_index, index_documents

from cluster import Cluster, send_checked, wait_until

LAMP_QUERY = {
    "bool": {"must": {"match": {"title": "lamp"}}, "filter": {"range": {"price": {"lte": 50}}}}
}


LISTING_FIELDS = {"title": {"type": "text"}, "price": {"type": "double"}}


def compile_alert_program(output_directory: Path) -> list[str]:
    """Compiles the example's sources, and returns the command without its arguments."""
    pom = Path("example/pom.xml").read_text()
    version = re.search(r"sqlite-jdbc</artifactId>\s*<version>(.+)</version>", pom)[1]
    subprocess.check_output(
        [
            "mvn",
            "--batch-mode",
            "--quiet",
            "--non-recursive",
            "dependency:copy",
            f"-Dartifact=org.xerial:sqlite-jdbc:{version}",
            f"-DoutputDirectory={output_directory}",
        ],
        stderr=subprocess.STDOUT,
    )
    class_path = os.pathsep.join([read_classpath(), f"{output_directory}/*", str(output_directory)])
    sources = Path("example/src/main/java").rglob("*.java")
    java = find_java()
    subprocess.check_call([f"{java}c", "-cp", class_path, "-d", output_directory, *sources])
    options = ["-Xmx256m", "--enable-native-access=ALL-UNNAMED", "-cp", class_path]
    return [java, *options, "io.cedarline.example.SavedSearchAlerts"]


def read_alerts(database: Path) -> list[tuple[str, str]]:
    """Returns the sorted pairs of listing_id and reason, or none before the table exists."""
    with contextlib.closing(sqlite3.connect(database)) as connection:
        try:
            return sorted(connection.execute("SELECT listing_id, reason FROM alerts"))
        except sqlite3.OperationalError:
            return []


def collect_alerts(writes: list[tuple[str, dict]]) -> tuple[list[tuple[str, str]], str | None]:
    """Writes the pairs of id and source, and then the listing "last", all of which match one saved
    search. Returns their alerts without the last, and the program's error if it exits twice.
    """
    with Cluster(1, memory="2gb", cores=2) as cluster:
        url = cluster.urls[0]
        command = compile_alert_program(cluster.directory / "classes")
        properties = {"title": {"type": "text"}, "price": {"type": "long"}}
        create_index(url, "listings", properties | {"extra": {"type": "object", "enabled": False}})
        create_index(url, "saved", properties | {"query": {"type": "percolator"}})
        query = {
            "bool": {"filter": [{"match": {"title": "lamp"}}, {"range": {"price": {"gt": 0}}}]}
        }
        index_documents(url, "saved", {"lamps": {"query": query}})
        send_checked(url, "PUT", "/_feed/alerts", {"index": "listings", "include_before": True})
        for listing_id, source in [*writes, ("last", {"title": "lamp", "price": 1})]:
            send_checked(url, "PUT", f"/listings/_doc/{listing_id}", source)
        database, log = cluster.directory / "alerts.db", cluster.directory / "alerts.log"
        last_alert = ("last", "new_match")
        for _ in range(2):
            with log.open("w") as output:
                arguments = [url, "alerts", "saved", f"jdbc:sqlite:{database}"]
                process = subprocess.Popen(command + arguments, stdout=output, stderr=output)
            try:
                wait_until(
                    lambda process=process: (
                        process.poll() is not None or last_alert in read_alerts(database)
                    ),
                    45,
                    "alert or exit",
                )
            finally:
                process.kill()
                process.wait()
            if last_alert in (alerts := read_alerts(database)):
                return [alert for alert in alerts if alert != last_alert], None
        errors = [line for line in log.read_text().splitlines() if "Exception" in line]
        return alerts, (errors or ["no error message"])[0][:240]


def create_alert_indices(url, further_listing_fields=None, **listing_settings):
    """Creates listings with the consumer alerts, and saved with LAMP_QUERY as S1."""
    fields = {**LISTING_FIELDS, **(further_listing_fields or {})}
    create_index(url, "listings", fields, listing_settings)
    create_index(url, "saved", {"query": {"type": "percolator"}, **LISTING_FIELDS})
    index_documents(url, "saved", {"S1": {"query": LAMP_QUERY}})
    send_checked(url, "PUT", "/_feed/alerts", {"index": "listings", "include_before": True})


def run_alerts(cluster):
    """Runs the program until it exits or its consumer has no lag.

    Returns (rows of listing_id and reason, the output if the program exited or else None).
    """
    url, database_file = cluster.urls[0], cluster.directory / "alerts.db"
    log_file = cluster.directory / "alerts.log"
    command = compile_alert_program(cluster.directory / "classes")
    command += [url, "alerts", "saved", f"jdbc:sqlite:{database_file}"]
    with open(log_file, "wb") as log:
        process = subprocess.Popen(command, stdout=log, stderr=log)
    try:
        wait_until(
            lambda: (
                process.poll() is not None
                or send_checked(url, "GET", "/_feed/alerts")["lag_events"] == 0
            ),
            90,
            "exit of SavedSearchAlerts or lag_events of 0",
        )
        exit_output = None if process.poll() is None else log_file.read_text()
    finally:
        process.kill()
        process.wait()
    return read_alerts(database_file), exit_output
