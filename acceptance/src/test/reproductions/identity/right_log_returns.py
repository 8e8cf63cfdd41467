"""After a start with an older log/, the right log/ must bring every index back (R6).

A single node has one index from before the copy of log/, one that splits later, and one that is
created later. --control omits the start with the older log/.
"""

import os
import shutil
import time

from operations_support import (
    CURRENT_EXECUTABLE,
    Deployment,
    call_api,
    call_checked,
    get_health,
    wait_for_green,
    write_documents,
)

from cluster import CONTROL, run_reproduction

INDEX_NAMES = ("early", "split", "late")
SETTINGS = {"settings": {"number_of_shards": 1, "number_of_replicas": 0}}


def main() -> str | None:
    with Deployment() as deployment:
        [node] = deployment.form_cluster(
            1, executable=os.environ.get("CEDARLINE", CURRENT_EXECUTABLE)
        )
        log = node.data_directory / "log"
        old_log, right_log = deployment.directory / "old", deployment.directory / "right"
        for name in ("early", "split"):
            call_checked(node.url, "PUT", f"/{name}", SETTINGS)
        node.stop()
        shutil.copytree(log, old_log)
        node.start().wait_for_port()
        wait_for_green([node])
        call_checked(node.url, "PUT", "/late", SETTINGS)
        for name in INDEX_NAMES:
            write_documents(node.url, name, [(f"L{each}", {"price": 1}) for each in range(100)], 10)
        call_checked(
            node.url, "POST", "/split/_reshard?wait_for_completion=true", {"number_of_shards": 2}
        )
        node.stop()
        saved_paths = []
        if not CONTROL:
            log.rename(right_log)
            old_log.rename(log)
            node.start()
            time.sleep(15)
            if node.is_running():
                print("with the older log/:", get_health(node))
                for name in INDEX_NAMES:
                    path = f"/{name}/_doc/M"
                    response = call_api(node.url, "PUT", f"{path}?timeout=2s", {"price": 1})
                    print(name, response)
                    saved_paths += [path] * (response[0] < 300)
            node.stop()
            shutil.rmtree(log)
            right_log.rename(log)
        node.start().wait_for_port()
        try:
            wait_for_green([node], 30)
        except TimeoutError:
            return f"with the right log/, health is {get_health(node)}"
        finally:
            for line in node.read_log().splitlines():
                if "ERROR" in line or "WARN" in line or "Exception" in line:
                    print(line[:250])
        counts = [call_api(node.url, "GET", f"/{name}/_count")[1]["count"] for name in INDEX_NAMES]
        if counts != [100] * 3 or saved_paths:
            return f"the counts are {counts}, and the older log/ acknowledged {saved_paths}"
        return None


run_reproduction(main)
