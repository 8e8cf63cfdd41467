"""O7: this build finishes a rollover, a replica copy and a load that the previous release began.

All processes are killed while the three are in progress. PREVIOUS_CEDARLINE is that release's
launcher.
"""

import os
import shutil
from collections import Counter

from operations_support import (
    CURRENT_EXECUTABLE,
    Deployment,
    call_api,
    call_checked,
    read_feed,
    run_checked,
    start_command,
    wait_for_green,
    write_documents,
)

from cluster import run_reproduction, wait_until

LARGE_DOCUMENT_COUNT = 400
ROW_COUNT = 200_000
DEFINITION = {"settings": {"number_of_shards": 1}, "mappings": {"dynamic": False}}
ROLLOVER = {"mappings": {"properties": {"price": {"type": "long"}}}}


def count_priced_documents(url, index):
    call_checked(url, "POST", f"/{index}/_refresh")
    return call_checked(url, "POST", f"/{index}/_count", {"query": {"exists": {"field": "price"}}})[
        "count"
    ]


def main():
    previous_executable = os.environ["PREVIOUS_CEDARLINE"]
    with Deployment() as deployment:
        nodes = deployment.form_cluster(
            3, options=["--copy-rate=2mb"], executable=previous_executable
        )
        url, file = nodes[0].url, deployment.directory / "rows.csv"
        file.write_text("price\n" + "".join(f"{number}\n" for number in range(ROW_COUNT)))
        call_checked(url, "PUT", "/loaded", {"settings": {"number_of_shards": 1}})
        call_checked(url, "PUT", "/_feed/audit", {"index": "loaded"})
        call_checked(url, "PUT", "/listings", DEFINITION)
        documents = [
            (f"L{number}", {"price": number, "padding": os.urandom(20_000).hex()})
            for number in range(LARGE_DOCUMENT_COUNT)
        ]
        write_documents(url, "listings", documents, batch_size=50)
        wait_for_green(nodes)

        nodes[2].kill()
        shutil.rmtree(nodes[2].data_directory)
        nodes[2].start().wait_for_port()
        incoming_directory = nodes[2].data_directory / "replication" / "incoming"

        def is_copying():
            return sum(path.stat().st_size for path in incoming_directory.rglob("*")) > 1 << 20

        wait_until(is_copying, 60, "copy")
        load = [
            "load",
            file,
            "--index=loaded",
            f"--url={url}",
            f"--state-directory={deployment.directory / 'state'}",
        ]
        loader = start_command(*load, executable=previous_executable)
        wait_until(lambda: call_checked(url, "GET", "/_feed/audit")["lag_events"], 60, "loaded row")
        task_path = "/_tasks/" + call_checked(url, "POST", "/listings/_rollover", ROLLOVER)["task"]
        wait_until(
            lambda: call_checked(url, "GET", task_path)["progress"]["phase"] != "starting",
            60,
            "rollover",
        )
        is_interrupted = (
            is_copying()
            and loader.poll() is None
            and not call_checked(url, "GET", task_path)["completed"]
        )
        loader.kill()
        for node in nodes:
            node.kill()
        if not is_interrupted:
            raise RuntimeError("the copy, the load or the rollover ended before the kill")

        for node in nodes:
            node.executable, node.options = CURRENT_EXECUTABLE, []
            node.start()
        wait_for_green(nodes)
        # The ids of an earlier release cannot be derived again, so its own command must finish.
        if (exit_code := start_command(*load).wait(120)) != 1:
            return f"the unfinished load of an earlier release got exit code {exit_code}"
        assert start_command(*load, executable=previous_executable).wait(300) == 0
        run_checked(*load)
        wait_until(
            lambda: call_api(url, "GET", task_path)[1].get("completed"), 120, "end of the rollover"
        )
        for node in nodes:
            counts = [count_priced_documents(node.url, index) for index in ("listings", "loaded")]
            if counts != [LARGE_DOCUMENT_COUNT, ROW_COUNT]:
                return f"{node.name} counts {counts} documents"
        prices = Counter(event["after"]["price"] for event in read_feed(url, "audit")[0])
        if prices != Counter(range(ROW_COUNT)):
            return f"{ROW_COUNT} rows gave {prices.total()} events for {len(prices)} rows"


run_reproduction(main)
