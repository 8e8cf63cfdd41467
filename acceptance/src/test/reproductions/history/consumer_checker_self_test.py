"""F12: check_consumer accepts a real feed in which a rollover's copies precede a snapshot's, and
reports each corruption that is planted in that feed.
"""

from consumer_history_check import ALL_ORIGINS, Json, check_consumer
from core_support import load_documents
from history_support import read_feed

from cluster import Cluster, run_reproduction, send_checked, wait_until


def record_feeds() -> tuple[list[Json], list[Json]]:
    """Returns the events of a snapshot that waits during a rollover, and all client events."""
    with Cluster(1, memory="1500mb", cores=2) as cluster:
        url, events = cluster.urls[0], []

        def write_documents(text: str) -> None:
            load_documents(url, "listings", [(f"L{i}", {"t": text * 900}) for i in range(1000)])

        def commit_page() -> bool:
            page = send_checked(url, "POST", "/_feed/mirror/_read", {})
            events.extend(page["events"])
            send_checked(url, "POST", "/_feed/mirror/_commit", {"cursor": page["cursor"]})
            return page["caught_up"]

        settings = {"number_of_replicas": 0, "feed.snapshot_window_bytes": "64kb"}
        send_checked(url, "PUT", "/listings", {"settings": settings})
        body = {"index": "listings", "include_before": True}
        send_checked(url, "PUT", "/_feed/audit", body)
        write_documents("x")
        body |= {"start": "snapshot", "origins": ALL_ORIGINS}
        send_checked(url, "PUT", "/_feed/mirror", body)
        cluster.run_task("/listings/_rollover", {})
        wait_until(commit_page, 120, "end of the snapshot")
        write_documents("y")
        wait_until(commit_page, 120, "end of the edits")
        return events, read_feed(url, "audit")[0]


def main() -> str | None:
    events, reference = record_feeds()
    document_id = [event for event in events if event["origin"] == "snapshot"][-1]["id"]
    recorded = rollover, snapshot, edit = [e for e in events if e["id"] == document_id]
    if rollover["origin"] != "rollover":
        raise RuntimeError(f"the rollover's copy of {document_id} is not its first event")

    def list_problems(document_events: list[Json]) -> list[str]:
        """Renumbers document_events, so that the check of seq_no cannot report a corruption."""
        feed = [event for event in events if event["id"] != document_id]
        feed += [{**event, "seq_no": index} for index, event in enumerate(document_events)]
        consumer = {"name": "mirror", "start": "snapshot", "origins": ALL_ORIGINS, "time": 0}
        return check_consumer({**consumer, "events": feed}, {}, reference)

    wrong_source = {"after": {"t": "wrong"}}
    corruptions = {
        "snapshot copy after an edit": [rollover, edit, snapshot],
        "edited snapshot copy after an edit": [
            rollover,
            edit,
            snapshot | {"after": edit["after"], "version": edit["version"]},
        ],
        "no snapshot copy": [rollover, edit],
        "two snapshot copies": [rollover, snapshot, snapshot | {"event_id": "other"}, edit],
        "wrong rollover source": [rollover | wrong_source, snapshot, edit],
        "wrong snapshot source": [rollover, snapshot | wrong_source, edit],
        "both sources wrong": [rollover | wrong_source, snapshot | wrong_source, edit],
        "wrong rollover version": [rollover | {"version": 9}, snapshot, edit],
        "no edit": [rollover, snapshot],
    }
    failures = list_problems(recorded) + [
        f"not detected: {name}" for name, each in corruptions.items() if not list_problems(each)
    ]
    return "; ".join(failures) or None


run_reproduction(main)
