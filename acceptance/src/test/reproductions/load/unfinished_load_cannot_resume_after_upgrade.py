"""C7, O8: a load that release 0.4.0 began cannot be resumed if this release asks for an option.

The same command asks for --decimal-separator, and with that option it is refused for its other
options. Only --restart remains, which doubles events. --control resumes with release 0.4.0.
--tie uses a header that ties two delimiters instead.
"""

import os
import sys

from clients_support import run_load, start_http_proxy, start_load
from connectors_support import PROXY_PORT, count_repeats, create_index, write_file

from cluster import CONTROL, run_reproduction, start_single_node

PREVIOUS = os.environ["CEDARLINE_0_4_0"]
OPTIONS = ("--id-field", "sku", "--bulk-size", "100", "--concurrency", "1")
if "--tie" in sys.argv:
    TEXT = "sku,title|tags\n" + "".join(f"A{n},Lamp|red\n" for n in range(1000))
    ADVISED_OPTIONS = ("--delimiter", ",")
else:
    TEXT = "sku;weight\nB;12,5\n" + "".join(f"A{n};{n % 9 + 1},250\n" for n in range(999))
    ADVISED_OPTIONS = ("--decimal-separator", "weight=comma")


def run_killed_load(cluster, file):
    bulk_paths = []

    def kill_load(_, path):
        if path.startswith("/_bulk"):
            bulk_paths.append(path)
            if len(bulk_paths) == 5:
                process.kill()
                return False
        return None

    proxy_url = start_http_proxy(PROXY_PORT, cluster.urls[0], kill_load)
    process = start_load(cluster, proxy_url, file, "listings", *OPTIONS, executable=PREVIOUS)
    output = process.communicate(timeout=120)[0]
    if process.returncode != -9:
        raise RuntimeError(f"the load was not killed: {output}")


def main():
    with start_single_node() as cluster:
        url, exit_codes = cluster.urls[0], []
        create_index(url, "listings")
        file = write_file(cluster, "listings.csv", TEXT)
        run_killed_load(cluster, file)
        executable = PREVIOUS if CONTROL else "bin/cedarline"
        for options in ((), ADVISED_OPTIONS, (*ADVISED_OPTIONS, "--restart")):
            exit_code, output = run_load(
                cluster, url, file, "listings", *OPTIONS, *options, executable=executable
            )
            print(f"{options}: {exit_code}: {output.strip()[-350:]}")
            exit_codes.append(exit_code)
            if exit_code == 0:
                break
        event_count, repeat_count = count_repeats(url, "listings", lambda event: event["id"])
        if (event_count, repeat_count) != (1000, 0):
            return (
                f"the advised commands exit with {exit_codes}; 1000 rows have {event_count} "
                f"events, and {repeat_count} are doubled"
            )
        return None


run_reproduction(main)
