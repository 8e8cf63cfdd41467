"""Checks a record of history_load against the promises.

The reference feed of each index proposes the order of each document's writes. The checker first
validates that order against the clients' requests and responses and a model of the operations. It
then derives an interval [earliest, latest] for each event's commit time, and checks every read and
every other consumer against those intervals.
"""

import bisect
import collections
import json

from history_load import ALIAS, MAIN, is_conclusive
from history_support import NO_RESPONSE

INFINITY = float("inf")
EVENT_FIELDS = (
    "event_id",
    "index",
    "id",
    "op",
    "origin",
    "seq_no",
    "version",
    "timestamp",
    "idempotency_key",
    "after",
)


def merge_sources(current, partial):
    merged = dict(current)
    for name, value in partial.items():
        is_object = isinstance(value, dict) and isinstance(merged.get(name), dict)
        merged[name] = merge_sources(merged[name], value) if is_object else value
    return merged


def may_have_applied(attempt):
    return attempt["status"] in (NO_RESPONSE, 200, 201, 500, 504)


def accepts_external_version(state, parameters):
    if state["version"] is None:
        return True
    current = state["version"] - (state["origin"] == "expiry")
    return parameters["version"] > current or (
        parameters["version"] == current and parameters["version_type"] == "external_gte"
    )


class DocumentHistory:
    """events has all events of one document. states has the initial absence and the events that
    change the document.
    """

    def __init__(self):
        self.events = []
        self.states = [
            {
                "after": None,
                "seq_no": None,
                "version": None,
                "origin": None,
                "earliest": -INFINITY,
                "latest": -INFINITY,
            }
        ]
        self.state_indices = {}
        self.earliest_times = self.latest_times = self.refresh_times = [-INFINITY]

    def propagate_bounds(self):
        for previous, event in zip(self.events, self.events[1:], strict=False):
            event["earliest"] = max(event["earliest"], previous["earliest"])
        for event, following in zip(self.events[-2::-1], self.events[::-1], strict=False):
            event["latest"] = min(event["latest"], following["latest"])
            event["refreshed"] = min(event["refreshed"], following["refreshed"])
        self.earliest_times = [state["earliest"] for state in self.states]
        self.latest_times = [state["latest"] for state in self.states]
        self.refresh_times = [state.get("refreshed", -INFINITY) for state in self.states]

    def find_states(self, start, end, search_start=None):
        """Returns the states that can have been current in [start, end], and that no refresh before
        search_start replaced.
        """
        first = bisect.bisect_left(self.latest_times, start) - 1
        if search_start is not None:
            first = max(first, bisect.bisect_left(self.refresh_times, search_start) - 1)
        return self.states[max(first, 0) : bisect.bisect_right(self.earliest_times, end)]


class Checker:
    def __init__(self, records):
        self.records = collections.defaultdict(list)
        for record in records:
            self.records[record["type"]].append(record)
        self.counts, self.totals = collections.Counter(), collections.Counter()
        self.violations = collections.defaultdict(list)
        self.documents = collections.defaultdict(DocumentHistory)
        self.events_by_id, self.events_by_token = {}, {}
        settings = self.records["final"][0]["settings"] if self.records["final"] else {}
        self.staleness_seconds = (
            int(settings.get("search.max_staleness", "5000ms").removesuffix("ms")) / 1000
        )
        refresh_seconds = (
            float(
                settings.get("refresh_interval", "1000ms").removesuffix("ms").replace("-1", "inf")
            )
            / 1000
        )
        self.staleness_seconds += (
            refresh_seconds if refresh_seconds > self.staleness_seconds / 2 else 0
        )
        self.retains_history = "feed.retention_bytes" not in settings

    def expect(self, promises, condition, title, *details):
        for promise in promises.split():
            self.counts[promise] += 1
        if not condition:
            self.violations[f"{promises}: {title}"].append(details)
        return condition

    def run(self):
        self.index_reference()
        self.match_writes()
        self.bound_commit_times()
        self.check_transitions()
        self.check_rejections()
        self.check_gets()
        self.check_searches()
        self.check_scans()
        for consumer in self.records["consumer"]:
            self.check_consumer(consumer)
        self.check_housekeeping()
        self.check_backups()
        self.check_errors()
        return self

    def index_reference(self):
        for reference in self.records["reference"]:
            self.expect(
                "R15",
                reference["is_complete"],
                "the reference feed does not drain",
                reference["index"],
            )
            for raw_event in reference["events"]:
                event = {
                    **raw_event,
                    "earliest": -INFINITY,
                    "latest": raw_event["read_time"],
                    "refreshed": INFINITY,
                }
                if not self.expect(
                    "B2 B6",
                    event["event_id"] not in self.events_by_id,
                    "duplicate event_id",
                    raw_event,
                ):
                    continue
                self.events_by_id[event["event_id"]] = event
                self.totals[f"events.{event['origin']}"] += 1
                if event["id"] is None:
                    continue
                document = self.documents[event["index"], event["id"]]
                self.expect(
                    "B4 F3 W10",
                    not document.events or document.events[-1]["seq_no"] < event["seq_no"],
                    "seq_no does not rise",
                    raw_event,
                )
                event["previous"], event["position"] = document.states[-1], len(document.events)
                document.events.append(event)
                if event["op"] != "copy" and event["origin"] != "repair":
                    document.state_indices[event["seq_no"]] = len(document.states)
                    document.states.append(event)
                if event["origin"] == "client" and event["after"]:
                    first = self.events_by_token.setdefault(event["after"]["token"], event)
                    self.expect(
                        "B2 B7" if event["idempotency_key"] else "W7",
                        first is event,
                        "one write has two events",
                        first,
                        event,
                    )

    def find_alias_indices(self, start, end):
        moves = self.records["alias"]
        indices = {
            move["index"]
            for move, following in zip(moves, moves[1:] + [{"end": INFINITY}], strict=False)
            if move["start"] <= end and following["end"] >= start
        }
        return indices | {
            move["index"]
            for move in self.records["alias_unknown"]
            if move["start"] <= end and start <= move["end"] + 20
        }

    def match_writes(self):
        uncertain_deletes, last_events = collections.defaultdict(list), {}
        isolations = [fault for fault in self.records["fault"] if fault.get("isolated")]
        if any(fault["kind"] == "single_replica" for fault in self.records["fault"]):
            isolations = []
        for write in self.records["write"]:
            attempts = write["attempts"]
            for attempt in attempts:
                self.totals[f"write_attempts.{attempt['status']}"] += 1
            conclusive = [attempt for attempt in attempts if is_conclusive(attempt["status"])]
            saved = [attempt for attempt in conclusive if attempt["status"] < 300]
            candidates = [attempt for attempt in attempts if may_have_applied(attempt)]
            for retry in conclusive[1:]:
                self.expect(
                    "W3 W4" + " H11" * (write["target"] == ALIAS),
                    (retry["status"], retry["body"])
                    == (conclusive[0]["status"], conclusive[0]["body"]),
                    "a retry has another response",
                    write,
                )
            for fault in isolations:
                if (
                    attempts
                    and attempts[0]["node"] in fault["isolated"]
                    and fault["start"] < attempts[0]["start"]
                    and attempts[0]["end"] < fault["end"]
                ):
                    self.expect(
                        "B5",
                        attempts[0]["status"] not in (200, 201),
                        "a node without a majority acknowledged a write",
                        write,
                        fault,
                    )
            event = self.events_by_token.get(write["token"])
            if saved:
                self.totals["acknowledged_writes"] += 1
                body = saved[0]["body"]
                event = self.events_by_id.get(body["_event_id"])
                if not self.expect("B1 B2 W1", event, "an acknowledged write has no event", write):
                    continue
                self.expect(
                    "F2",
                    (
                        body["_index"],
                        body["_id"],
                        body["_seq_no"],
                        body["_version"],
                        body["result"],
                        write["key"],
                        write["source"] and write["token"],
                    )
                    == (
                        event["index"],
                        event["id"],
                        event["seq_no"],
                        event["version"],
                        event["op"] + "d",
                        event["idempotency_key"],
                        event["after"] and event["after"]["token"],
                    )
                    and body.get("get", {}).get("_source", event["after"]) == event["after"],
                    "the event differs from the response",
                    write,
                    event,
                )
                event["latest"] = min(event["latest"], *(attempt["end"] for attempt in saved))
                event["refreshed"] = min(
                    [attempt["end"] for attempt in saved if attempt["refreshed"]], default=INFINITY
                )
            elif conclusive or not candidates:
                self.expect("W2 B2", event is None, "a refused write has an event", write, event)
            elif write["operation"] == "delete":
                uncertain_deletes[write["id"], write["key"]].append(write)
            if event and candidates:
                self.expect("W1", "write" not in event, "two writes share an event", write, event)
                event.update(write=write, earliest=min(attempt["start"] for attempt in candidates))
                if write["target"] == ALIAS:
                    self.expect(
                        "H9 H12",
                        event["index"]
                        in self.find_alias_indices(event["earliest"], event["latest"]),
                        "a write used a stale alias",
                        write,
                        event,
                    )
                previous = last_events.get((write["request"], event["index"], event["id"]))
                if previous:
                    self.expect(
                        "W9" + " W8" * (len(attempts) > 1),
                        previous["seq_no"] < event["seq_no"],
                        "bulk items are out of order",
                        previous["write"],
                        write,
                    )
                last_events[write["request"], event["index"], event["id"]] = event
        for event in self.events_by_id.values():
            if event["origin"] == "client" and "write" not in event:
                candidates = (
                    uncertain_deletes[event["id"], event["idempotency_key"]]
                    if event["op"] == "delete"
                    else []
                )
                if self.expect("B2 B3", candidates, "a client event has no request", event):
                    candidates.pop()

    def bound_commit_times(self):
        for read in self.records["get"] + self.records["search"]:
            for index, document_id, sequence, _, _ in (
                read.get("documents") or read.get("hits") or []
            ):
                document = self.documents[index, document_id]
                if sequence in document.state_indices:
                    state = document.states[document.state_indices[sequence]]
                    state["latest"] = min(state["latest"], read["end"])
        for document in self.documents.values():
            document.propagate_bounds()
            for event in document.events:
                self.expect(
                    "B4 S1",
                    event["earliest"] <= event["latest"],
                    "the feed order contradicts real time",
                    event,
                )

    def check_transitions(self):
        for document in self.documents.values():
            for event in document.events:
                previous, write = event["previous"], event.get("write")
                if event["op"] == "copy" or event["origin"] == "repair":
                    self.expect(
                        "H2",
                        (event["after"], event["version"])
                        == (previous["after"], previous["version"]),
                        "a copy changes the document",
                        previous,
                        event,
                    )
                    self.expect(
                        "H2", event["origin"] != "repair", "repair found diverged replicas", event
                    )
                    continue
                parameters = write["parameters"] if write else {}
                self.expect(
                    "F2",
                    event["before"] == previous["after"],
                    "before is not the previous document",
                    previous,
                    event,
                )
                self.expect(
                    "F2",
                    event["op"]
                    == (
                        "delete"
                        if event["after"] is None
                        else "update"
                        if previous["after"]
                        else "create"
                    ),
                    "wrong op",
                    event,
                )
                if "version" in parameters:
                    self.expect(
                        "W12",
                        event["version"] == parameters["version"]
                        and accepts_external_version(previous, parameters),
                        "a stale external version was saved",
                        previous,
                        event,
                    )
                elif write or event["origin"] == "expiry":
                    self.expect(
                        "W10",
                        event["version"] == (previous["version"] or 0) + 1,
                        "version does not rise by 1",
                        previous,
                        event,
                    )
                if event["origin"] == "expiry":
                    self.expect(
                        "H8",
                        (previous["after"] or {}).get("expires", INFINITY) <= event["timestamp"],
                        "expiry deleted an unexpired document",
                        previous,
                        event,
                    )
                if not write:
                    continue
                if "if_seq_no" in parameters:
                    self.expect(
                        "W10",
                        previous["after"] and previous["seq_no"] == parameters["if_seq_no"],
                        "a stale if_seq_no was saved",
                        previous,
                        write,
                    )
                if (
                    write["operation"] in ("create", "update", "delete")
                    and "version" not in parameters
                ):
                    self.expect(
                        "W10",
                        (previous["after"] is None) == (write["operation"] == "create"),
                        "the existence precondition is violated",
                        previous,
                        write,
                    )
                is_merge = write["operation"] in ("update", "upsert")
                expected = (
                    merge_sources(previous["after"] or {}, write["source"])
                    if is_merge
                    else write["source"]
                )
                self.expect(
                    "W11" if is_merge else "F2",
                    event["after"] == expected,
                    "wrong stored document",
                    expected,
                    event,
                )

    def check_rejections(self):
        for write in self.records["write"]:
            attempt = next(
                (each for each in write["attempts"] if is_conclusive(each["status"])), None
            )
            is_invalid = bool(write["source"]) and write["source"]["price"] == "invalid"
            if attempt and is_invalid:
                self.expect("W13", attempt["status"] >= 400, "an invalid document was saved", write)
            if not attempt or attempt["status"] < 300 or (is_invalid and attempt["status"] == 400):
                continue
            start, parameters = write["attempts"][0]["start"], write["parameters"]
            indices = (
                self.find_alias_indices(start, attempt["end"])
                if write["target"] == ALIAS
                else [MAIN]
            )
            states = [
                state
                for index in indices
                for state in self.documents[index, write["id"]].find_states(start, attempt["end"])
            ]
            if attempt["status"] == 404:
                is_justified = write["operation"] in ("update", "delete") and any(
                    state["after"] is None for state in states
                )
                is_justified &= attempt["body"].get("error", {}).get("type") in (
                    None,
                    "document_missing_exception",
                )
            elif attempt["status"] != 409:
                is_justified = False
            elif "version" in parameters:
                is_justified = any(
                    not accepts_external_version(state, parameters) for state in states
                )
            elif "if_seq_no" in parameters:
                is_justified = any(
                    state["after"] is None or state["seq_no"] != parameters["if_seq_no"]
                    for state in states
                )
            else:
                is_justified = write["operation"] == "create" and any(
                    state["after"] for state in states
                )
            self.expect(
                "W12" if "version" in parameters else "W10",
                is_justified,
                f"no state explains status {attempt['status']}",
                write,
                states[:3],
            )

    @staticmethod
    def matches_state(state, sequence, version, source):
        return state["after"] == source and (
            source is None or (state["seq_no"], state["version"]) == (sequence, version)
        )

    def check_gets(self):
        for get in self.records["get"]:
            self.totals[f"gets.{get['status']}"] += 1
            self.expect(
                "",
                "error" not in get or not is_conclusive(get["status"]),
                "a valid get is refused",
                get,
            )
            for index, document_id, *observed in get["documents"]:
                states = self.documents[index, document_id].find_states(get["start"], get["end"])
                self.expect(
                    "S1",
                    any(self.matches_state(state, *observed) for state in states),
                    "a get is not linearizable",
                    {**get, "documents": None},
                    index,
                    document_id,
                    observed,
                    states[:3],
                )
                if get["target"] == ALIAS:
                    self.expect(
                        "H12",
                        index in self.find_alias_indices(get["start"], get["end"]),
                        "a get used a stale alias",
                        get,
                    )

    def find_visibility_bound(self, index, start):
        """Returns the time before which every commit must be visible to a search that begins at
        start.
        """
        return max(
            [start - self.staleness_seconds]
            + [
                each["start"]
                for each in self.records["refresh"]
                if each["index"] == index and each["end"] < start
            ]
        )

    def find_search_error(self, search, index, ids, uses_refreshes):
        bound = (
            self.find_visibility_bound(index, search["start"])
            if uses_refreshes
            else search["start"] - self.staleness_seconds
        )
        observed = {}
        for token in search.get("tokens", ()):
            event = self.events_by_token.get(token)
            if (
                not event
                or event["index"] != index
                or event["id"] not in ids
                or observed.setdefault(event["id"], event) is not event
            ):
                return "unknown, foreign or duplicate document", token, event
        minimum = maximum = 0
        for document_id in ids:
            states = self.documents[index, document_id].find_states(
                bound, search["end"], search["start"] if uses_refreshes else None
            )
            matching = [
                state
                for state in states
                if state["after"] and state["after"]["price"] >= search["minimum_price"]
            ]
            minimum += len(matching) == len(states)
            maximum += bool(matching)
            if "tokens" in search and not (
                any(state is observed[document_id] for state in matching)
                if document_id in observed
                else len(matching) < len(states)
            ):
                return (
                    "stale or missing document",
                    index,
                    document_id,
                    observed.get(document_id),
                    states[:2],
                    bound,
                )
        return (
            None
            if minimum <= search["total"] <= maximum
            else ("count out of bounds", minimum, maximum)
        )

    def check_searches(self):
        ids_by_group = collections.defaultdict(set)
        for event in self.events_by_token.values():
            ids_by_group[event["index"], event["after"].get("group")].add(event["id"])
        for search in self.records["search"]:
            self.totals[f"searches.{search['status']}"] += 1
            summary = {**search, "hits": None, "tokens": None}
            if search["status"] != 200:
                self.expect(
                    "S13", not is_conclusive(search["status"]), "a valid search is refused", summary
                )
                continue
            indices = (
                self.find_alias_indices(search["start"], search["end"])
                if search["target"] == ALIAS
                else [search["target"]]
            )
            errors = [
                self.find_search_error(search, index, ids_by_group[index, search["group"]], True)
                for index in indices
            ]
            is_bounded = not all(errors) or not all(
                self.find_search_error(search, index, ids_by_group[index, search["group"]], False)
                for index in indices
            )
            if self.expect(
                "S2 S6", is_bounded, "a search is wrong or beyond max_staleness", summary, errors
            ):
                self.expect(
                    "S3", not all(errors), "a search misses a refreshed write", summary, errors
                )
            if "tokens" in search and all(
                token in self.events_by_token for token in search["tokens"]
            ):
                expected_sum = sum(
                    self.events_by_token[token]["after"]["price"] for token in search["tokens"]
                )
                self.expect(
                    "S10",
                    search["total"]
                    == len(search["tokens"])
                    == sum(search["tokens"].values())
                    == search["distinct"]
                    and search["sum"] == expected_sum,
                    "the aggregations of one response disagree",
                    summary,
                    len(search["tokens"]),
                    expected_sum,
                )
            if search["kind"] == "hits":
                sources = [hit[4] for hit in search["hits"]]
                self.expect(
                    "S7",
                    sorted(source["token"] for source in sources) == sorted(search["tokens"])
                    and all(
                        hit[4]["token"] in self.events_by_token
                        and self.matches_state(self.events_by_token[hit[4]["token"]], *hit[2:])
                        for hit in search["hits"]
                    ),
                    "a hit is not the version that matched",
                    summary,
                )
                self.expect(
                    "S9",
                    sources == sorted(sources, key=lambda source: (source["price"], source["id"])),
                    "wrong sort order",
                    summary,
                )

    def check_scans(self):
        main_documents = [
            (key[1], document) for key, document in self.documents.items() if key[0] == MAIN
        ]
        for scan in self.records["scan"]:
            summary, promise = (
                {**scan, "passes": None},
                "S11 S9" if scan["kind"] == "pit" else "S11 S12",
            )
            self.totals[f"scans.{scan['kind']}"] += 1
            observed = {hit[1]: hit[2:] for hit in scan["passes"][0]}
            self.expect(
                promise,
                not scan["retry_mismatch"]
                and all(
                    len(hits) == len(observed) == scan["total"]
                    and {hit[1]: hit[2:] for hit in hits} == observed
                    for hits in scan["passes"]
                ),
                "the pages are not one snapshot",
                summary,
                [len(hits) for hits in scan["passes"]],
                len(observed),
            )
            bound = self.find_visibility_bound(MAIN, scan["start"])
            wrong_ids = [
                document_id
                for document_id, document in main_documents
                if not any(
                    self.matches_state(state, *observed.get(document_id, (None, None, None)))
                    for state in document.find_states(bound, scan["end"], scan["start"])
                )
            ]
            self.expect(
                "S2 S6",
                not wrong_ids,
                "a scan has stale, future or missing documents",
                summary,
                len(wrong_ids),
                wrong_ids[:5],
            )

    def check_consumer(self, consumer):
        config = consumer["config"]
        summary = {**consumer, "pages": None, "statuses": None}
        start_kind = config["start"] if isinstance(config["start"], str) else "time"
        delivery = "K1 K3" if "refill_time" in consumer else "K1" if "sink" in config else "F6"
        self.totals[f"consumers.{start_kind}.{'push' if 'sink' in config else 'pull'}"] += 1
        delivered, slices, seen_ids, caught_up_times, deliveries = (
            collections.defaultdict(list),
            {},
            set(),
            {},
            [],
        )
        for page in consumer["pages"]:
            caught_up_time = caught_up_times.get(page["slice"], -INFINITY)
            for event in page["events"]:
                self.totals["delivered_events"] += 1
                self.expect(
                    f"B2 {delivery}",
                    event["event_id"] not in seen_ids,
                    "an event is delivered twice",
                    summary,
                    event,
                    {**page, "events": None},
                )
                seen_ids.add(event["event_id"])
                if event["id"] is not None:
                    delivered[event["id"]].append(event)
                    if consumer["slice_count"] > 1:
                        self.expect(
                            "F9",
                            slices.setdefault(event["id"], page["slice"]) == page["slice"],
                            "a document is in two slices",
                            summary,
                            event,
                        )
                if event["origin"] == "snapshot":
                    self.expect(
                        "F12",
                        start_kind == "snapshot",
                        "a snapshot copy reached another consumer",
                        summary,
                        event,
                    )
                    self.expect(
                        "F13",
                        caught_up_time == -INFINITY,
                        "caught_up precedes a snapshot copy",
                        summary,
                        event,
                    )
                    deliveries.append(
                        (page, {"earliest": -INFINITY, "latest": -INFINITY, "origin": "snapshot"})
                    )
                    continue
                self.expect(
                    "B3 H1",
                    event["origin"] in config["origins"],
                    "an origin reached a consumer that does not list it",
                    summary,
                    event,
                )
                reference = self.events_by_id.get(event["event_id"])
                if self.expect(
                    "F2 B6",
                    reference
                    and all(event[name] == reference[name] for name in EVENT_FIELDS)
                    and event.get("before")
                    == (reference.get("before") if config["include_before"] else None),
                    "consumers disagree on an event",
                    summary,
                    event,
                    reference,
                ):
                    deliveries.append((page, reference))
                    if caught_up_time > -INFINITY:
                        self.expect(
                            "F7",
                            reference["latest"] >= caught_up_time,
                            "caught_up precedes an earlier write",
                            summary,
                            reference,
                            caught_up_time,
                        )
            if page["caught_up"]:
                caught_up_times[page["slice"]] = page["start"]
        promise = {"now": "F1", "snapshot": "F12"}.get(start_kind, "F14")
        for (index, document_id), document in self.documents.items():
            if index == MAIN and document.events:
                self.expect(
                    f"{promise} B5",
                    self.has_valid_start(
                        consumer, start_kind, document, delivered.get(document_id, [])
                    ),
                    f"wrong events for a document with start {start_kind}",
                    summary,
                    document_id,
                    [
                        (event["seq_no"], event["origin"], event["version"])
                        for event in delivered.get(document_id, [])
                    ][:12],
                    [
                        (
                            event["seq_no"],
                            event["origin"],
                            event["version"],
                            event["earliest"],
                            event["latest"],
                        )
                        for event in document.events
                        if event["latest"] > consumer["start"] - 3
                    ][:12],
                )
        for event in self.events_by_id.values():
            if (
                event["id"] is None
                and event["index"] == MAIN
                and event["origin"] in config["origins"]
                and start_kind == "earliest"
                and self.retains_history
            ):
                if event["latest"] < (consumer["drain_time"] or -INFINITY):
                    self.expect(
                        "F4", event["event_id"] in seen_ids, "a marker is missing", summary, event
                    )
        for pause_time, offset in consumer.get("pauses", ()):
            self.expect(
                "F10",
                all(event["earliest"] < pause_time for _, event in deliveries[:offset]),
                "a write after a pause reached the sink",
                summary,
                pause_time,
            )
        if "sink" in config and consumer["drain_time"]:
            self.counts["K2"] += 1
        self.check_statuses(consumer, summary, deliveries)

    def has_valid_start(self, consumer, start_kind, document, delivered):
        """Returns whether delivered is a gap-free run of the document's events from a start
        position that start_kind permits.
        """
        events, origins = document.events, consumer["config"]["origins"]
        first = bisect.bisect_left(events, consumer["start"], key=lambda event: event["latest"])
        last = bisect.bisect_right(events, consumer["end"], key=lambda event: event["earliest"])
        if start_kind == "earliest":
            first, last = 0, 0 if self.retains_history else last
        elif start_kind == "time":
            first = next(
                (
                    event["position"]
                    for event in events
                    if event["timestamp"] >= consumer["config"]["start"]
                ),
                len(events),
            )
            last = min(first, last)
            first = 0 if any(fault["kind"] == "clock" for fault in self.records["fault"]) else last
        # Reshard and rollover copies are no edits, so they may precede the snapshot copy.
        copy = next(
            (event for event in delivered if event["origin"] not in ("reshard", "rollover")), None
        )
        copy = copy if copy and copy["origin"] == "snapshot" else None
        delivered_ids = [event["event_id"] for event in delivered if event is not copy]
        has_edit = any(event["op"] != "copy" for event in delivered)
        if delivered_ids and delivered_ids[0] in self.events_by_id:
            last = min(last, self.events_by_id[delivered_ids[0]]["position"])
        for position in range(last, first - 1, -1):
            expected = [event for event in events[position:] if event["origin"] in origins]
            if [event["event_id"] for event in expected[: len(delivered_ids)]] != delivered_ids:
                return False
            if len(expected) > len(delivered_ids) and expected[len(delivered_ids)]["latest"] < (
                consumer["drain_time"] or -INFINITY
            ):
                return False
            state = events[position]["previous"] if position < len(events) else document.states[-1]
            if copy and (copy["after"], copy["version"]) == (state["after"], state["version"]):
                return True
            if not copy and (
                start_kind != "snapshot"
                or state["after"] is None
                or not (has_edit or consumer["drain_time"])
            ):
                return True
        return False

    def check_statuses(self, consumer, summary, deliveries):
        statuses = consumer["statuses"]
        for status in statuses:
            self.expect(
                "F11 K4",
                status["body"]["state"] != "failed",
                "a consumer with a valid cursor is failed",
                summary,
                status,
            )
        is_zero = [status for status in statuses if status["body"]["lag_events"] == 0]
        for status in statuses[:: len(statuses) // 25 + 1] + is_zero[:: len(is_zero) // 25 + 1]:
            body = status["body"]
            lag, is_exact = body["lag_events"], not body.get("lag_estimated")
            if lag is None or ("sink" in consumer["config"] and "sink_offset" not in status):
                continue
            if "sink_offset" in status:
                outstanding, maximum = (
                    [event for _, event in deliveries[status["sink_offset"] :]],
                    INFINITY,
                )
            else:
                outstanding = [
                    event
                    for page, event in deliveries
                    if page.get("commit_start", INFINITY) > status["end"]
                ]
                maximum = sum(
                    page.get("commit_end", INFINITY) > status["start"]
                    and event["earliest"] < status["end"]
                    for page, event in deliveries
                )
                maximum = (
                    maximum if status["end"] < (consumer["drain_time"] or -INFINITY) else INFINITY
                )
            minimum = sum(event["latest"] < status["start"] for event in outstanding)
            self.expect(
                "F11",
                lag > 0 or minimum == 0,
                "lag_events is 0 with outstanding events"
                + " after PUT _sink" * ("refill_time" in consumer),
                summary,
                status,
                minimum,
            )
            self.expect(
                "F11",
                lag == 0 or not is_exact or minimum <= lag <= maximum,
                "lag_events is out of bounds" + " after PUT _sink" * ("refill_time" in consumer),
                summary,
                status,
                minimum,
                maximum,
            )
            if (body.get("snapshot") or {}).get("state") == "completed":
                self.expect(
                    "F13",
                    all(event["origin"] != "snapshot" for event in outstanding),
                    "a snapshot is completed with outstanding copies"
                    + " after PUT _sink" * ("refill_time" in consumer),
                    summary,
                    status,
                )

    def check_housekeeping(self):
        markers = collections.Counter(
            json.dumps(event["after"])
            for event in self.events_by_id.values()
            if event["id"] is None and event["origin"] != "repair"
        )
        for marker, count in markers.items():
            self.expect("H2 F4", count == 1, "duplicate marker", marker)
        for final in self.records["final"]:
            task_ids = {task["task"]["id"] for task in final["tasks"]}
            for request in self.records["task_request"]:
                if request["task"]:
                    self.expect(
                        "H3", request["task"] in task_ids, "an accepted task is unknown", request
                    )
            completed = collections.Counter()
            for task in final["tasks"]:
                self.totals[f"tasks.{task['task']['action']}"] += 1
                completed[task["task"]["index"], task["task"]["action"]] += 1
                self.expect(
                    "H3 R15",
                    task["completed"] and "error" not in task,
                    "a task failed or did not finish",
                    task,
                )
                self.expect(
                    "",
                    not task["progress"].get("repaired") and not task["progress"].get("unresolved"),
                    "repair found diverged replicas",
                    task,
                )
            for (index, document_id), document in self.documents.items():
                source = document.states[-1]["after"] or {}
                if "expires" in source:
                    self.expect(
                        "H8",
                        max(source["expires"], document.states[-1]["timestamp"])
                        > final["wall_millis"] - 2000,
                        "an expired document remains",
                        document.states[-1],
                    )
                if index == MAIN and source.get("id") == document_id and document_id[0] == "s":
                    for origin in ("reshard", "rollover"):
                        count = sum(event["origin"] == origin for event in document.events)
                        self.expect(
                            "H2",
                            count == completed[index, origin],
                            f"wrong number of {origin} copies",
                            document_id,
                            count,
                            completed[index, origin],
                        )

    def check_backups(self):
        for backup in self.records["backup"]:
            self.totals[f"backups.exit_{backup['exit_code']}"] += 1
            self.expect(
                "O2",
                backup["exit_code"] == 0
                or "rollover" in backup["output"]
                or "rolled over" in backup["output"],
                "a backup failed",
                backup["output"],
            )
            for document_id, *observed in backup.get("documents", ()):
                states = self.documents[MAIN, document_id].find_states(
                    backup["start"], backup["end"]
                )
                has_expired = observed[2] is None and any(
                    "expires" in (state["after"] or {}) for state in states
                )
                self.expect(
                    "O1 O4",
                    has_expired or any(self.matches_state(state, *observed) for state in states),
                    "wrong restored document",
                    document_id,
                    observed,
                    states[:3],
                )
            for original, retry in backup.get("retries", ()):
                if is_conclusive(retry["status"]):
                    self.expect(
                        "O5",
                        {**original["body"], "_index": None} == {**retry["body"], "_index": None},
                        "a retry after a restore has another response",
                        original,
                        retry,
                    )

    def check_errors(self):
        restarts = [
            fault
            for fault in self.records["fault"]
            if fault["kind"].startswith(("kill", "reboot", "terminate", "wipe", "old_disk"))
        ]
        for fault in self.records["fault"] + self.records["sink_fault"]:
            self.totals[f"faults.{fault['kind']}"] += 1
        for read in self.records["fenced_read"]:
            self.expect(
                read.get("promise", "H12"),
                read["status"] == read["expected"] or not is_conclusive(read["status"]),
                f"a read after an acknowledged change does not get {read['expected']}",
                read,
            )
        for error in self.records["page_error"]:
            self.totals[f"page_errors.{error['status']}"] += 1
            if error.get("error") == "scroll_id_reused_exception":
                self.expect(
                    "S11",
                    error["resent_first_scroll_id"],
                    "a scroll id is refused as reused, but is not a first id that was sent twice",
                    error,
                )
            elif is_conclusive(error["status"]) and "opening" in error:
                self.expect(
                    "S11",
                    error["status"] == 404
                    and any(
                        fault["start"] - 30 < error["end"]
                        and fault["end"] > error["opening"]["start"]
                        for fault in restarts
                    ),
                    "a page is refused without a restart",
                    error,
                )
        every_node_votes = (
            all(health["node"] < 3 for health in self.records["health"])
            and not self.totals["faults.single_replica"]
        )
        for health in self.records["health"]:
            if health["status"] == 200:
                self.expect(
                    "L10 L11",
                    health["health"] == "green" or health["problems"],
                    "health names no problem",
                    health,
                )
                if any(
                    fault["start"] + 1 < health["start"]
                    and health["end"] < fault["end"]
                    and health["node"] in fault.get("isolated", ())
                    for fault in self.records["fault"]
                ):
                    self.expect(
                        "L9",
                        health["health"] == "red",
                        "a node without a majority is not red",
                        health,
                    )
                if every_node_votes and any(
                    fault["kind"] in ("kill", "pause", "partition")
                    and fault["start"] + 0.5 < health["start"]
                    and health["end"] < fault["end"]
                    for fault in self.records["fault"]
                ):
                    self.expect(
                        "L10",
                        health["health"] != "green",
                        "health is green while a voter is missing",
                        health,
                    )
        self.counts["F8"] += sum(
            page.get("has_cursor", False)
            for consumer in self.records["consumer"]
            for page in consumer["pages"]
        )
        for record_type, promise in (
            ("feed_error", "F8"),
            ("stall", "R15"),
            ("internal_error", ""),
            ("thread_error", ""),
        ):
            for record in self.records[record_type]:
                self.expect(promise, False, f"{record_type} {record.get('error', '')}", record)


def format_details(value):
    """Returns value without the links between events, for printing."""
    if isinstance(value, dict):
        return {
            name: format_details(each)
            for name, each in value.items()
            if name not in ("previous", "write", "_shards", "root_cause")
            and each is not None
            and not (name == "text" and "token" in value)
        }
    if isinstance(value, (list, tuple)):
        return [format_details(each) for each in value]
    return round(value, 3) if isinstance(value, float) else value
