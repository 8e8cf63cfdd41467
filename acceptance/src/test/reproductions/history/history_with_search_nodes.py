"""Runs history_check.py with search-only nodes, idle periods, power losses and slow fsyncs.

    history_with_search_nodes.py --nodes 3 --shards 2 --seconds 240
        --settings '{"number_of_search_replicas": 2}' --faults ordinary,power_loss,slow_fsync

SEARCH_NODES is the number of search-only nodes, and IDLE_SECONDS lists the lengths of the idle
periods. With POWER_LOSS=1, the nodes run with power_loss_shim.c, which the faults power_loss,
power_loss_all and slow_fsync need. A power loss kills a node, undoes the writes that no fsync has
covered, and deletes its restart marker. Do not combine it with the fault wipe.
"""

import collections
import itertools
import mmap
import os
import random
import signal
import struct
import subprocess
import threading
import time
from pathlib import Path

import history_check
import history_load
import history_mutations
from clients_support import SUPPORT_DIRECTORY
from history_checker import Checker
from history_faults import FaultInjector
from history_load import MAIN, Load, get_time
from history_support import FaultCluster, create_uuid7, encode_ndjson, get_error_type

from cluster import Network, run_reproduction

IDLE_SECONDS = [float(each) for each in os.environ.get("IDLE_SECONDS", "3,8,20").split(",")]
SEARCH_NODE_COUNT = int(os.environ.get("SEARCH_NODES", 2))
USES_SHIM = bool(os.environ.get("POWER_LOSS"))
UNDO_RECORD = struct.Struct("6q")
MAX_GRAM = int(os.environ.get("MAX_GRAM", 0))
increments_by_token = {}


def convert_to_script(body):
    """Returns the scripted form of an update whose token has an increment, or else body."""
    source = body.get("doc") if isinstance(body, dict) else None
    if not source or source.get("token") not in increments_by_token:
        return body
    parameters = {name: value for name, value in source.items() if name not in ("parts", "counter")}
    statements = [f"ctx._source.{name} = params.{name}" for name in parameters]
    for name, value in source["parts"].items():
        parameters[name] = value
        statements.append(f"ctx._source.parts.{name} = params.{name}")
    parameters["increment"] = increments_by_token[source["token"]]
    statements.append("ctx._source.counter += params.increment")
    return {
        "script": {"source": "; ".join(statements), "params": parameters},
        "_source": body["_source"],
        **({"upsert": source} if body["doc_as_upsert"] else {}),
    }


class IdleLoad(Load):
    def __init__(self, cluster, options):
        super().__init__(cluster, options)
        self.active = threading.Event()
        self.active.set()

    def call(self, rng, method, path, body=None, headers=None, timeout=None):
        if threading.current_thread().name.startswith(("run_", "read_")):
            self.active.wait()
        return super().call(rng, method, path, convert_to_script(body), headers, timeout)

    def start(self):
        if MAX_GRAM:
            fields = history_load.MAPPINGS["properties"]
            fields["text"]["copy_to"] = "grams"
            fields["grams"] = {"type": "text", "analyzer": "grams"}
            self.options.settings["max_ngram_diff"] = MAX_GRAM
            self.options.settings["analysis"] = {
                "tokenizer": {"grams": {"type": "ngram", "min_gram": 1, "max_gram": MAX_GRAM}},
                "analyzer": {"grams": {"type": "custom", "tokenizer": "grams"}},
            }
        super().start()
        for worker in (self.alternate_phases, self.run_noops):
            self.start_thread(self.threads, worker)

    def alternate_phases(self, rng):
        delay = self.options.delay
        idle_lengths = itertools.cycle(IDLE_SECONDS)
        while not self.stopping.wait(rng.uniform(8, 25)):
            self.active.clear()
            start = get_time()
            self.stopping.wait(next(idle_lengths))
            self.record("fault", kind="idle_period", start=start, end=get_time())
            self.options.delay = delay / 10
            self.active.set()
            self.stopping.wait(3)
            self.options.delay = delay

    def run_pager(self, rng):
        """An idle period can outlast a scroll's keep-alive."""

    run_long_point_in_time = run_pager

    def run_noops(self, rng):
        """A noop reports the current seq_no and version, so it is checked like a get."""
        while not self.stopping.wait(0.05):
            document_id = f"d{int(50 ** rng.random()) - 1}"
            body = {"doc": {"id": document_id}, "detect_noop": True, "_source": True}
            result, response = self.call(rng, "POST", f"/{MAIN}/_update/{document_id}", body)
            if result["status"] == 200:
                observed = response["_seq_no"], response["_version"], response["get"]["_source"]
            elif result["status"] == 404:
                observed = None, None, None
            else:
                continue
            result.pop("error", None)
            documents = [(MAIN, document_id, *observed)]
            self.record("get", target=MAIN, documents=documents, is_noop=True, **result)

    def create_item(self, rng, document_id, operation=None):
        item = super().create_item(rng, document_id, operation)
        if item["source"] and item["operation"] != "update":
            item["source"]["counter"] = 0
        if item["operation"] in ("update", "upsert") and rng.random() < 0.6:
            item["increment"] = increments_by_token[item["token"]] = rng.randint(1, 9)
        return item

    def create_request(self, target, items, key_mode, is_bulk=True, refresh=None):
        request = super().create_request(target, items, key_mode, is_bulk, refresh)
        if key_mode == "header" and random.random() < 0.5:
            request["id"] = create_uuid7()
            for item in items:
                item.update(key=request["id"], request=request["id"])
        return request


class IncrementChecker(Checker):
    def match_writes(self):
        for write in self.records["write"]:
            for attempt in write["attempts"]:
                if attempt["status"] == 429:
                    self.totals[f"refusals.{get_error_type(attempt['body'])}"] += 1
        super().match_writes()

    def check_transitions(self):
        for document in self.documents.values():
            for event in document.events:
                write, previous = event.get("write"), event["previous"]["after"]
                if write and "increment" in write and previous:
                    expected = previous["counter"] + write["increment"]
                    write["source"] = {**write["source"], "counter": expected}
                    is_counted = event["after"]["counter"] == expected
                    self.expect("W19", is_counted, "wrong counter", previous, event)
        super().check_transitions()


class StutterInjector(FaultInjector):
    def inject_fault(self, kinds):
        """No fault starts in an idle period, so that connections can reach their idle timeout."""
        self.load.active.wait()
        super().inject_fault(kinds)

    def stutter_node(self, node, seconds):
        end = get_time() + seconds
        stopped_seconds = self.rng.choice([0.04, 0.09, 0.2, 0.28])
        while get_time() < end:
            self.pause_member(node, stopped_seconds)
            time.sleep(self.rng.choice([0.01, 0.03, 0.06]))

    def inject_stutter(self, index):
        self.stutter_node(self.cluster.nodes[index], self.rng.choice([5, 10]))
        return {"nodes": [index]}

    def inject_stutter_kill(self, index):
        other = self.rng.choice([each for each in self.indices if each != index])
        thread = threading.Thread(target=self.stutter_node, args=(self.cluster.nodes[index], 9))
        thread.start()
        time.sleep(self.rng.uniform(2, 5))
        details = self.restart_nodes([other])
        thread.join()
        return {**details, "kind": "kill_during_stutter"}

    def inject_double_pause(self, _):
        nodes = self.rng.sample(self.cluster.nodes, 2)
        for node in nodes:
            self.cluster.send_signal(node, signal.SIGSTOP)
        time.sleep(self.rng.choice([1, 2.5, 5]))
        for node in nodes:
            self.cluster.send_signal(node, signal.SIGCONT)
            time.sleep(self.rng.uniform(0, 1))
        return {}

    def inject_search_replica_count(self, _):
        settings = {"number_of_search_replicas": self.rng.choice([0, 1, 2])}
        self.load.call(self.rng, "PUT", f"/{MAIN}/_settings?timeout=2s", settings, timeout=3)
        return settings

    def set_sync_delay(self, indices, delay_millis):
        for index in indices:
            self.network.sync_delays[index][:] = struct.pack("q", delay_millis)

    def inject_slow_fsync(self, _):
        indices = self.rng.sample(self.indices, self.rng.choice([1, 1, 2, len(self.indices)]))
        delay_millis = self.rng.choice([100, 400, 2000])
        self.set_sync_delay(indices, delay_millis)
        time.sleep(self.rng.choice([3, 8]))
        self.set_sync_delay(indices, 0)
        return {"nodes": indices, "delay_millis": delay_millis}

    def cut_power(self, indices):
        """Slow fsyncs before the power loss widen the window of unsynced writes."""
        self.set_sync_delay(indices, self.rng.choice([0, 50, 300]))
        time.sleep(1)

        def undo_and_reboot(node):
            self.set_sync_delay(indices, 0)
            print(f"power loss of {node['name']}: {undo_unsynced_writes(node)}", flush=True)
            self.cluster.delete_marker(node)

        return super().restart_nodes(indices, undo_and_reboot)

    def restart_nodes(self, indices, action=lambda node: None):
        """After a process kill, earlier writes count as durable."""

        def reset_journal(node):
            action(node)
            get_journal(node).unlink(missing_ok=True)

        return super().restart_nodes(indices, reset_journal)

    def inject_power_loss(self, index):
        return self.cut_power([index])

    def inject_power_loss_all(self, _):
        return self.cut_power(self.indices)

    def choose_search_index(self):
        return self.rng.choice(self.indices[-SEARCH_NODE_COUNT:])

    def inject_search_wipe(self, _):
        """A search node has no vote, so it may lose its disk whatever the health is."""
        return self.restart_nodes([self.choose_search_index()], self.cluster.wipe_disk)

    def inject_search_reboot(self, _):
        return self.restart_nodes([self.choose_search_index()], self.cluster.delete_marker)

    def inject_search_old_disk(self, _):
        return self.inject_old_disk(self.choose_search_index())

    def inject_search_pause(self, _):
        return self.inject_pause(self.choose_search_index())

    def inject_search_cut(self, _):
        return self.inject_one_way(self.choose_search_index())


def get_journal(node):
    return Path(node["data_directory"] + ".undo")


def undo_unsynced_writes(node):
    """Returns the number of undone writes for each subdirectory of the data directory."""
    journal, position = get_journal(node).read_bytes(), 0
    writes_by_inode = collections.defaultdict(list)
    while position + UNDO_RECORD.size <= len(journal):
        kind, inode, nanos, offset, old_size, length = UNDO_RECORD.unpack_from(journal, position)
        position += UNDO_RECORD.size + length
        writes = writes_by_inode[inode]
        if kind == 2:
            writes[:] = [each for each in writes if each[0] > nanos]
        elif position <= len(journal):
            if old_size == 0:  # A new file may reuse the inode of a deleted one.
                writes.clear()
            writes.append((nanos, offset, old_size, journal[position - length : position]))
    get_journal(node).unlink()
    counts, root = collections.Counter(), Path(node["data_directory"])
    for path in root.rglob("*"):
        if path.is_file() and (writes := writes_by_inode.pop(path.stat().st_ino, None)):
            with open(path, "r+b") as file:
                for _, offset, _, old_bytes in reversed(writes):
                    os.pwrite(file.fileno(), old_bytes, offset)
                file.truncate(min(writes[0][2], path.stat().st_size))
            counts[path.relative_to(root).parts[0]] += len(writes)
    return dict(counts)


class SearchCluster(FaultCluster):
    def __init__(self, node_count, uses_faketime):
        total_count = node_count + SEARCH_NODE_COUNT
        options = ["--search-nodes", str(SEARCH_NODE_COUNT)]
        super().__init__(
            node_count, uses_faketime, memory=f"{total_count}gb", cores=total_count, options=options
        )


class ShimNetwork(Network):
    def __init__(self, cluster):
        self.sync_delays = []
        if USES_SHIM:
            library = cluster.directory / "power_loss_shim.so"
            source = SUPPORT_DIRECTORY / "power_loss_shim.c"
            subprocess.run(["cc", "-shared", "-fPIC", "-O1", "-o", library, source], check=True)
            faketime = os.environ["FAKETIME_LIBRARY"] if cluster.uses_faketime else ""
            for node in cluster.nodes:
                delay_path = cluster.directory / f"{node['name']}.delay"
                delay_path.write_bytes(bytes(8))
                with open(delay_path, "r+b") as file:
                    self.sync_delays.append(mmap.mmap(file.fileno(), 8))
                node["command"] = [
                    "env",
                    f"LD_PRELOAD={library} {faketime}",
                    f"UNDO_DIRECTORY={node['data_directory']}/",
                    f"UNDO_JOURNAL={get_journal(node)}",
                    f"SYNC_DELAY_FILE={delay_path}",
                    *node["command"],
                ]
        super().__init__(cluster)


def find_increment(records):
    return next(
        write
        for write in history_mutations.select(records, "write")
        if "increment" in write and [each["status"] for each in write["attempts"]] == [200]
    )


def lose_increment(records):
    find_increment(records)["increment"] += 1


def double_increment(records):
    find_increment(records)["increment"] /= 2


def return_stale_noop(records):
    noop = next(each for each in history_mutations.select(records, "get") if each.get("is_noop"))
    noop["start"] += 1000
    noop["end"] += 1000


del history_mutations.MUTATIONS[history_mutations.drop_scroll_hit]
history_mutations.MUTATIONS.update(
    {lose_increment: "W19", double_increment: "W19", return_stale_noop: "S1"}
)
history_load.encode_ndjson = lambda lines: encode_ndjson(map(convert_to_script, lines))
history_check.Checker = history_mutations.Checker = IncrementChecker
history_check.Load, history_check.FaultInjector = IdleLoad, StutterInjector
history_check.Network, history_check.FaultCluster = ShimNetwork, SearchCluster
run_reproduction(history_check.main)
