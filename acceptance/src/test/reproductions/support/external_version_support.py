"""Repeats a stale external version against a node whose clocks run CLOCK_RATE times as fast."""

import subprocess
import time

from clients_support import SUPPORT_DIRECTORY
from history_support import try_request

CLOCK_RATE = 800
PATH = "/listings/_doc/L1?version_type=external&timeout=10m&version="


def send_until_answered(url, method, path, body=None):
    deadline = time.monotonic() + 30
    while time.monotonic() < deadline:
        status, response = try_request(url, method, path, body)
        if 200 <= status < 500 and status not in (408, 429):
            return status, response
        time.sleep(0.01)
    raise TimeoutError(f"{method} {path}: {status} {response}")


def build_clock_shim(directory):
    """Returns the library for LD_PRELOAD. It needs a C compiler."""
    library = directory / "fast_clock_shim.so"
    shim_source = SUPPORT_DIRECTORY / "fast_clock_shim.c"
    options = ["-shared", "-fPIC", f"-DCLOCK_RATE={CLOCK_RATE}"]
    subprocess.run(["cc", *options, "-o", library, shim_source, "-ldl"], check=True)
    return library


def repeat_stale_write(url, duration_hours):
    """Call it right after the node's start. Describes the first answer that is no 409."""
    fast_start_seconds, hours = time.monotonic() + 12, 0
    while hours < duration_hours:
        time.sleep(1)
        status = send_until_answered(url, "PUT", f"{PATH}8", {"price": 1})[0]
        hours = (time.monotonic() - fast_start_seconds) * CLOCK_RATE / 3600
        if status != 409:
            return f"version 8 got {status} {hours:.1f} h after the delete"
    return None
