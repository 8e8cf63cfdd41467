"""F4, F7, F8, F9: pull clients continue their cursors through restores, splits and frozen nodes.

Each must get every write that a restore kept once and in order. The first argument is the seed.
"""

import random
import signal
import sys
from collections import Counter

from operations_support import Deployment, call_api, call_checked, run_checked, write_documents

from cluster import run_reproduction, wait_until

random.seed(sys.argv[1] if len(sys.argv) > 1 else 0)


class Client:
    def __init__(self, name: str) -> None:
        self.name, self.cursors, self.events = name, {(0, 1): None}, []

    def read_page(self, url: str, slice_key: tuple[int, int], max_events: int) -> bool:
        body = {"max_events": max_events, "slice": {"id": slice_key[0], "max": slice_key[1]}}
        if slice_key[1] == 1:
            del body["slice"]
        if self.cursors[slice_key]:
            body["cursor"] = self.cursors[slice_key]
        status, page = call_api(url, "POST", f"/_feed/{self.name}/_read", body)
        if status == 503:
            return False
        if "unverified_cursor_exception" in str(page):
            # No disk is old here, and a client without a position has received no event.
            action = "adopt" if "elected after the backup" in str(page) else "replay"
            call_checked(url, "POST", f"/_feed/{self.name}/_resolve?action={action}")
            return False
        assert status == 200, f"{self.name}, slice {slice_key}: {status} {page}"
        self.events += page["events"]
        self.cursors[slice_key] = page["cursor"]
        if random.random() < 0.4:
            call_checked(url, "POST", f"/_feed/{self.name}/_commit", {"cursor": page["cursor"]})
        return page["caught_up"]

    def run_steps(self, url: str) -> None:
        for _ in range(random.choice([0, 0, 1, 2, 6])):
            slice_id, slice_count = slice_key = random.choice(list(self.cursors))
            if random.random() < 0.15 and slice_count < 4:
                cursor = self.cursors.pop(slice_key)
                for half in range(2):
                    self.cursors[2 * slice_id + half, 2 * slice_count] = cursor
            else:
                self.read_page(url, slice_key, random.choice([1, 10, 60, 5000]))


def main() -> str | None:
    with Deployment() as deployment:
        nodes = deployment.form_cluster(3)
        url = nodes[0].url
        settings = {"number_of_shards": 3, "number_of_replicas": 0}
        call_checked(url, "PUT", "/listings", {"settings": settings})
        clients = [Client(f"c{number}") for number in range(14)]
        for client in clients:
            call_checked(url, "PUT", f"/_feed/{client.name}", {"index": "listings"})
        kept_numbers, all_numbers = set(), []

        def write_batch(is_kept: bool) -> None:
            numbers = range(len(all_numbers), len(all_numbers) + random.choice([2, 80]))
            all_numbers.extend(numbers)
            kept_numbers.update(numbers if is_kept else ())
            write_documents(url, "listings", ((f"L{each % 37}", {"n": each}) for each in numbers))
            for client in clients:
                client.run_steps(url)

        def read_with_frozen_node() -> None:
            nodes[2].process.send_signal(signal.SIGSTOP)
            for client in random.sample(clients, 3):
                if list(client.cursors) == [(0, 1)]:
                    cursor = client.cursors[0, 1]
                    body = {"max_events": 5000, **({"cursor": cursor} if cursor else {})}
                    status, page = call_api(url, "POST", f"/_feed/{client.name}/_read", body)
                    print("frozen:", status, page.get("unavailable_ranges"))
                    if status == 200:
                        client.events += page["events"]
                        client.cursors[0, 1] = page["cursor"]
            nodes[2].process.send_signal(signal.SIGCONT)

        try:
            for round_number in range(4):
                read_with_frozen_node()
                write_batch(True)
                if round_number == 1:
                    task = call_checked(url, "POST", "/listings/_reshard", {"number_of_shards": 8})
                    path = f"/_tasks/{task['task']}"
                    wait_until(
                        lambda path=path: call_checked(url, "GET", path)["completed"], 60, "reshard"
                    )
                write_batch(True)
                directory = deployment.directory / f"backup-{round_number}"
                run_checked("backup", directory, "--url", url)
                write_batch(False)
                for client in clients:
                    call_checked(url, "DELETE", f"/_feed/{client.name}")
                call_checked(url, "DELETE", "/listings")
                run_checked(
                    "restore", directory, "--url", url, "--shards", [4, 3, 5, 2][round_number]
                )
                for client in clients:
                    call_checked(url, "POST", f"/_feed/{client.name}/_resume")
            for client in clients:
                for slice_key in client.cursors:
                    while not client.read_page(url, slice_key, 5000):
                        pass
                numbers = [event["after"]["n"] for event in client.events]
                assert kept_numbers <= set(numbers), f"{client.name} skipped events"
                assert max(Counter(numbers).values()) == 1, f"{client.name} repeated events"
                for remainder in range(37):
                    edits = [each for each in numbers if each % 37 == remainder]
                    assert edits == sorted(edits), f"{client.name} reordered events"
        except AssertionError as error:
            return str(error)
        print(len(kept_numbers), "kept writes")
    return None


run_reproduction(main)
