"""Times `cedarline load` of a million CSV rows without ids, and of a second such file.

Run it in a built checkout: python3 experiments/time-load.py [BASE_PORT]
"""

import json
import os
import random
import subprocess
import sys
import tempfile
import time
import urllib.request
from pathlib import Path

ROW_COUNT = 1_000_000
PORT = sys.argv[1] if len(sys.argv) > 1 else "9200"
URL = f"http://127.0.0.1:{PORT}"


def time_load(directory: Path, number: int, options: list[str]) -> str:
    file = directory / f"{number}.csv"
    with file.open("w") as output:
        output.write("title,seller,price,listed\n")
        for row in range(ROW_COUNT):
            seller, price = int(random.paretovariate(1)), random.randrange(10**5) / 100
            output.write(f"lamp {number} {row},s{seller},{price},2024-01-{row % 28 + 1:02}\n")
    command = ["bin/cedarline", "load", file, "--index=rows", f"--url={URL}", *options]
    start_time, start_cpu_seconds = time.monotonic(), os.times().children_user
    subprocess.run([*command, f"--state-directory={directory}"], check=True)
    elapsed_seconds = time.monotonic() - start_time
    with urllib.request.urlopen(f"{URL}/rows/_count") as response:
        assert json.load(response)["count"] == number * ROW_COUNT
    return f"{elapsed_seconds:.1f} s ({os.times().children_user - start_cpu_seconds:.1f} s of CPU)"


def main(directory: Path) -> None:
    usage = subprocess.check_output(["bin/cedarline", "load", "--help"], text=True)
    command = ["bin/cedarline", "cluster", "up", "--nodes=1", "--memory=4gb", "--cores=4"]
    with subprocess.Popen(
        [*command, f"--base-port={PORT}", f"--data={directory / 'data'}"]
    ) as cluster:
        try:
            while not (directory / "data" / "cluster.json").exists():
                assert cluster.poll() is None
                time.sleep(0.2)
            first_timing = time_load(directory, 1, [])
            second_timing = time_load(directory, 2, ["--append"] if "--append" in usage else [])
        finally:
            cluster.terminate()
    print(f"first file: {first_timing}, second file: {second_timing}")


with tempfile.TemporaryDirectory() as path:
    main(Path(path))
