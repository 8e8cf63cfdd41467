"""C7, C8, C10, F9, K1: loads that are killed and resumed under faults write each row once.

Three nodes are killed and paused, the queue is killed, and the shards split, while two files load:
a bulk file with many increments for each id, and a CSV file without ids. The loads are killed at
random, and the second resumes from changing state directories. A queue sink and three pull slices
are then compared with the files. --control omits the faults. The argument is a seed.
"""

import collections
import concurrent.futures
import json
import random
import subprocess
import sys
import threading
import time

from connectors_support import start_load, write_file
from search_support import join_failures

from cluster import (
    CONTROL,
    NETWORK_ERRORS,
    Cluster,
    run_reproduction,
    send_checked,
    send_request,
    wait_until,
)

EDIT_COUNT, SALE_COUNT, SLICE_COUNT = 60_000, 60_000, 3
SEED = int(next((each for each in sys.argv[1:] if each.isdigit()), 1))
fault_counts = collections.Counter()


def format_edits(generator):
    lines = []
    for number in range(EDIT_COUNT):
        # A new field now and then makes a write wait for the metadata group.
        field = f"extra{number // 2000}"
        source = f"ctx._source.count += 1; ctx._source.row = params.row; ctx._source.{field} = 1"
        update = {
            "script": {"source": source, "params": {"row": number}},
            "upsert": {"count": 1, "row": number},
        }
        lines += [{"update": {"_id": f"L{generator.randrange(300)}"}}, update]
    return "".join(json.dumps(line) + "\n" for line in lines)


def finish_load(cluster, file, index, states, generator):
    for _ in range(200):
        process = start_load(
            *(cluster, file, index, "--bulk-size", generator.choice([20, 50, 100])),
            *("--concurrency", generator.choice([1, 3, 8]), "--retry-timeout", "5s"),
            state=generator.choice(states),
            url=",".join(generator.sample(cluster.urls, len(cluster.urls))),
        )
        try:
            output = process.communicate(timeout=170 if CONTROL else generator.uniform(5, 14))[0]
        except subprocess.TimeoutExpired:
            process.kill()
            process.communicate()
            fault_counts["load kills"] += 1
            continue
        print(f"{index}: exit code {process.returncode}: {output.strip()[-200:]!r}")
        if process.returncode in (0, 3):
            return process.returncode
    raise RuntimeError(f"the load of {index} did not finish")


def read_slice(cluster, index, slice_id, is_finished):
    events, request = [], {"slice": {"id": slice_id, "max": SLICE_COUNT}, "wait": "500ms"}
    while True:
        was_finished, url = is_finished.is_set(), random.choice(cluster.urls)
        try:
            status, page = send_request(url, "POST", f"/_feed/{index}/_read", request, timeout=5)
            if status == 200:
                events += page["events"]
                request["cursor"] = page["cursor"]
                if was_finished and page["caught_up"]:
                    return events
                commit = {"cursor": page["cursor"]}
                send_request(url, "POST", f"/_feed/{index}/_commit?timeout=1s", commit, timeout=5)
            elif status < 500 and status != 429:
                raise RuntimeError(f"a read got {status} {page}")
        except NETWORK_ERRORS:
            pass
        time.sleep(0.2)


def inject_faults(cluster, is_finished, generator):
    splits = [(index, count) for count in (4, 8) for index in ("edits", "sales")]
    while not CONTROL and not is_finished.wait(generator.uniform(1, 4)):
        fault = generator.choice(["node kills", "pauses", "queue kills", "splits"])
        member = cluster.queue if fault == "queue kills" else generator.choice(cluster.nodes)
        if fault == "pauses":
            cluster.pause(member, generator.uniform(1, 6))
        elif fault != "splits":
            cluster.kill(member)
            cluster.restart(member)
            time.sleep(4)
        elif not splits:
            continue
        else:
            index, count = splits[0]
            try:
                path, body = f"/{index}/_reshard", {"number_of_shards": count}
                if send_request(member["url"], "POST", path, body, timeout=5)[0] >= 300:
                    continue
                splits.pop(0)
            except NETWORK_ERRORS:
                continue
        fault_counts[fault] += 1


def read_topic(cluster, topic):
    wait_until(
        lambda: send_request(cluster.urls[0], "GET", f"/_feed/{topic}")[1].get("lag_events") == 0,
        120,
        f"lag of 0 for {topic}",
    )
    events = []
    while page := send_checked(
        cluster.queue["url"], "GET", f"/topics/{topic}/events?limit=10000&offset={len(events)}"
    )["events"]:
        events += page
    return events


def check_events(description, index, events):
    rows = sorted(event["after"]["row"] for event in events)
    if rows != list(range(EDIT_COUNT if index == "edits" else SALE_COUNT)):
        return f"{description} has {len(rows)} events for {len(set(rows))} rows"
    latest = {}
    for event in events if index == "edits" else []:
        previous = latest.get(event["id"], {"count": 0, "row": -1})
        latest[event["id"]] = after = event["after"]
        if after["row"] <= previous["row"] or after["count"] != previous["count"] + 1:
            return f"{description} has {after} after {previous}"
    print(f"{description}: {len(events)} events, each once and in order")
    return None


def main():
    generator, is_finished = random.Random(SEED), threading.Event()
    with (
        Cluster(3, memory="3gb", cores=3) as cluster,
        concurrent.futures.ThreadPoolExecutor(12) as executor,
    ):
        url, indices = cluster.urls[0], ("edits", "sales")
        for index in indices:
            send_checked(url, "PUT", f"/{index}", {"settings": {"number_of_shards": 2}})
            send_checked(url, "PUT", f"/_feed/{index}", {"index": index})
            sink = {"type": "queue", "url": cluster.queue["url"], "topic": f"{index}-sink"}
            send_checked(url, "PUT", f"/_feed/{index}-sink", {"index": index, "sink": sink})
        edits = write_file(cluster, "edits.ndjson", format_edits(generator))
        sales = write_file(
            cluster, "sales.csv", "row,title\n" + "".join(f"{n},lamp\n" for n in range(SALE_COUNT))
        )
        readers = {
            index: [
                executor.submit(read_slice, cluster, index, slice_id, is_finished)
                for slice_id in range(SLICE_COUNT)
            ]
            for index in indices
        }
        injector = executor.submit(inject_faults, cluster, is_finished, random.Random(SEED + 1))
        try:
            exit_codes = [
                finish_load(cluster, edits, "edits", ["state"], generator),
                finish_load(cluster, sales, "sales", ["state", "state", "other"], generator),
            ]
        finally:
            is_finished.set()
        injector.result()
        cluster.wait_for_green()
        print(dict(fault_counts))
        violations = [any(exit_codes) and f"the exit codes are {exit_codes}"]
        for index in indices:
            events = [event for reader in readers[index] for event in reader.result()]
            violations.append(check_events(f"the slices of {index}", index, events))
            events = read_topic(cluster, f"{index}-sink")
            violations.append(check_events(f"the sink of {index}", index, events))
        return join_failures(violations)


run_reproduction(main)
