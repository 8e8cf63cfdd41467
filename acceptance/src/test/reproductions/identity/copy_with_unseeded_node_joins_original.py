"""operations-27 (B1, R9): n3 is no seed, so a copy of n0 contacts the original n3 at its stored
address, and writes into the original cluster.

--control omits n3.
"""

import shutil
import time

from history_support import try_request
from operations_support import Deployment, call_api, call_checked, wait_for_green

from cluster import CONTROL, run_reproduction


def main() -> str | None:
    with Deployment() as deployment:
        originals = deployment.form_cluster(3)
        if not CONTROL:
            originals.append(deployment.add_node("n3", 3, originals[0].seeds).start())
        call_checked(originals[0].url, "PUT", "/listings/_doc/L1", {"price": 1})
        wait_for_green(originals)
        seeds = {name: slot + 10 for name, slot in originals[0].seeds.items()}
        copy = deployment.add_node("n0", seeds["n0"], seeds, "copy-n0")
        copy.runtime_directory = f"{deployment.runtime_directory}/copy"
        originals[0].stop()
        shutil.copytree(originals[0].data_directory, copy.data_directory)
        copy.start()
        path, deadline = "/listings/_doc/rehearsal", time.monotonic() + 60
        while time.monotonic() < deadline:
            try_request(copy.url, "PUT", f"{path}?timeout=2s", {})
            if call_api(originals[1].url, "GET", path)[0] == 200:
                return "a write to the copy is in the original cluster"
            time.sleep(1)
        return None


run_reproduction(main)
