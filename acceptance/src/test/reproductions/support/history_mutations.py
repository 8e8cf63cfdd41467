"""Corrupts a passing record in one way at a time, and expects the checker to name the matching
promise.
"""

import copy
import pickle

from history_checker import Checker
from history_load import MAIN


def select(records, record_type):
    return [record for record in records if record["type"] == record_type]


def get_reference_events(records):
    return next(
        record["events"] for record in select(records, "reference") if record["index"] == MAIN
    )


def find_updates(records, document_id="d0"):
    return [
        event
        for event in get_reference_events(records)
        if event["id"] == document_id and event["op"] == "update"
    ]


def find_page(records, predicate):
    """Returns the first (page, event) of a drained consumer for which predicate(consumer, page,
    event) holds.
    """
    return next(
        (page, event)
        for consumer in select(records, "consumer")
        if consumer["drain_time"]
        for page in consumer["pages"]
        for event in page["events"]
        if predicate(consumer, page, event)
    )


def lose_acknowledged_write(records):
    write = next(write for write in select(records, "write") if write["id"] == "s7")
    get_reference_events(records)[:] = [
        event for event in get_reference_events(records) if event["id"] != write["id"]
    ]


def double_write(records):
    event = next(event for event in find_updates(records) if event["idempotency_key"])
    get_reference_events(records).append({**event, "event_id": "second", "seq_no": 10**9})


def reorder_events(records):
    events, (first, second, *_) = get_reference_events(records), find_updates(records)
    first_index, second_index = events.index(first), events.index(second)
    events[first_index], events[second_index] = second, first


def tag_expiry_as_client(records):
    next(
        event
        for event in get_reference_events(records)
        if event["origin"] == "expiry" and len(event["id"]) > 10
    )["origin"] = "client"


def refuse_saved_write(records):
    write = next(
        write
        for write in select(records, "write")
        if write["source"] and [each["status"] for each in write["attempts"]] == [200]
    )
    write["attempts"][0]["status"] = 503


def change_retry_response(records):
    write = next(
        write
        for write in select(records, "write")
        if [each["status"] for each in write["attempts"]] == [200, 200]
    )
    write["attempts"][1]["body"]["_version"] += 1


def accept_stale_condition(records):
    write = next(
        write
        for write in select(records, "write")
        if "if_seq_no" in write["parameters"] and write["attempts"][-1]["status"] == 200
    )
    write["parameters"]["if_seq_no"] -= 1


def return_stale_get(records):
    event = find_updates(records)[0]
    select(records, "get")[-1]["documents"].append(
        (MAIN, "d0", event["seq_no"], event["version"], event["after"])
    )


def delay_search(records):
    search = next(
        each
        for each in select(records, "search")
        if each["target"] == MAIN and each["group"] == 0 and "tokens" in each
    )
    search["start"] += 1000
    search["end"] += 1000


def insert_refreshes(records):
    records += [
        {
            "type": "refresh",
            "index": MAIN,
            "start": each["start"] - 0.002,
            "end": each["start"] - 0.001,
        }
        for each in select(records, "search")[:300]
    ]


def drop_scroll_hit(records):
    next(scan for scan in select(records, "scan") if scan["kind"] == "scroll" and scan["total"])[
        "passes"
    ][0].pop()


def refuse_unused_scroll_id(records):
    records.append(
        {
            "type": "page_error",
            "status": 400,
            "error": "scroll_id_reused_exception",
            "resent_first_scroll_id": False,
        }
    )


def skip_sink_event(records):
    """Removes a sink's first event of a write that started after its consumer was created."""
    start_times = {
        (attempt.get("body") or {}).get("_event_id"): min(
            each["start"] for each in write["attempts"]
        )
        for write in select(records, "write")
        for attempt in write["attempts"]
    }
    page, event = find_page(
        records,
        lambda consumer, page, event: (
            "sink" in consumer["config"] and start_times.get(event["event_id"], 0) > consumer["end"]
        ),
    )
    page["events"].remove(event)


def repeat_pull_event(records):
    page, event = find_page(records, lambda consumer, page, event: "sink" not in consumer["config"])
    page["events"].append(event)


def leak_reshard_copy(records):
    page, _ = find_page(
        records, lambda consumer, page, event: consumer["config"]["origins"] == ["client"]
    )
    page["events"].append(
        copy.copy(
            next(event for event in get_reference_events(records) if event["origin"] == "reshard")
        )
    )


def drop_snapshot_copy(records):
    page, event = find_page(
        records, lambda consumer, page, event: event["origin"] == "snapshot" and event["id"] == "s7"
    )
    page["events"].remove(event)


def claim_caught_up(records):
    for consumer in select(records, "consumer"):
        for page in consumer["pages"]:
            page["caught_up"] = True


def claim_zero_lag(records):
    for consumer in select(records, "consumer"):
        for status in consumer["statuses"]:
            status["body"]["lag_events"] = 0


def expire_early(records):
    next(event for event in get_reference_events(records) if event["origin"] == "expiry")[
        "timestamp"
    ] -= 10**7


def acknowledge_alias_early(records):
    select(records, "alias")[1].update(start=1, end=1)


MUTATIONS = {
    lose_acknowledged_write: "B1",
    double_write: "B7",
    reorder_events: "B4",
    tag_expiry_as_client: "B3",
    refuse_saved_write: "W2",
    change_retry_response: "W3",
    accept_stale_condition: "W10",
    return_stale_get: "S1",
    delay_search: "S2",
    insert_refreshes: "S3",
    drop_scroll_hit: "S12",
    refuse_unused_scroll_id: "S11",
    skip_sink_event: "B5",
    repeat_pull_event: "B2",
    leak_reshard_copy: "H1",
    drop_snapshot_copy: "F12",
    claim_caught_up: "F7",
    claim_zero_lag: "F11",
    expire_early: "H8",
    acknowledge_alias_early: "H12",
}


def run_self_test(record_bytes):
    assert not Checker(pickle.loads(record_bytes)).run().violations, (
        "the record must pass before it is corrupted"
    )
    undetected = []
    for mutation, promise in MUTATIONS.items():
        records = pickle.loads(record_bytes)
        mutation(records)
        promises = {
            each
            for title in Checker(records).run().violations
            for each in title.split(":")[0].split()
        }
        print(f"{mutation.__name__}: expected {promise}, found {sorted(promises)}")
        undetected += [] if promise in promises else [mutation.__name__]
    return f"the checker misses {undetected}" if undetected else None
