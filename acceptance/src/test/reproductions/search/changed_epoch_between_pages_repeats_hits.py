"""J19 (S9): pages by relevance repeat hits if a new epoch of term statistics, a rollover or a full
restart replaces the epoch between them. No matching document changes.

--control omits those three events.
"""

import time

from operations_support import Deployment, call_checked, wait_for_green
from search_support import create_index, index_documents, list_ids, run_search

from cluster import CONTROL, run_reproduction, wait_for_task

EPOCH_DELAY_SECONDS = 8


def add_titles(url, index, titles, first_id):
    index_documents(url, index, {n: {"title": title} for n, title in enumerate(titles, first_id)})
    time.sleep(EPOCH_DELAY_SECONDS)


def read_page(url, index, offset):
    body = {"query": {"match": {"title": "red blue"}}, "size": 5, "from": offset}
    return set(list_ids(run_search(url, index, body)))


def begin_epoch(node, index):
    add_titles(node.url, index, ["green"] * 500, 1000)


def run_rollover(node, index):
    wait_for_task(node.url, call_checked(node.url, "POST", f"/{index}/_rollover", {})["task"])


def restart_node(node, _):
    node.stop()
    wait_for_green([node.start()])


def main():
    with Deployment() as deployment:
        (node,) = deployment.form_cluster(1)
        events = {"epoch": begin_epoch, "rollover": run_rollover, "restart": restart_node}
        failed_events = []
        for index, apply_event in events.items():
            settings = {"index.search.statistics.min_documents": 0}
            create_index(node.url, index, {"title": {"type": "text"}}, settings)
            add_titles(node.url, index, ["blue"] * 5 + ["green"] * 500, 0)
            # This growth begins no epoch, so "red" still counts as the rarer term.
            add_titles(node.url, index, ["red"] * 100, 505)
            first_page = read_page(node.url, index, 0)
            if not CONTROL:
                apply_event(node, index)
            if first_page & read_page(node.url, index, 5):
                failed_events.append(index)
        return f"the second page repeats hits after {failed_events}" if failed_events else None


run_reproduction(main)
