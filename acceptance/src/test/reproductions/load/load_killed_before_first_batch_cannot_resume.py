"""clients-243, C7: a load with ids that is killed between its record and its first batch cannot be
resumed from another machine, although it has written no row.

--control kills the load one request later, when its first progress is stored.
"""

from clients_support import read_feed, start_http_proxy
from connectors_support import (
    PROXY_PORT,
    create_index,
    finish_command,
    run_load,
    start_load,
    write_file,
)

from cluster import CONTROL, run_reproduction, start_single_node

RUNS_IN_CI = True


def main():
    record_requests = []

    def kill_load(method, path):
        if method == "POST" and path.startswith("/_loads/"):
            record_requests.append(path)
            if len(record_requests) == (2 if CONTROL else 1):
                process.kill()
                return False

    with start_single_node() as cluster:
        url = cluster.urls[0]
        create_index(url, "listings")
        rows = "".join(f"L{number},100\n" for number in range(100))
        file = write_file(cluster, "listings.csv", "sku,price\n" + rows)
        proxy_url = start_http_proxy(PROXY_PORT, url, kill_load)
        process = start_load(cluster, file, "listings", "--id-field", "sku", url=proxy_url)
        if finish_command(process)[0] != -9:
            raise RuntimeError("the load was not killed")
        exit_code, output = run_load(cluster, file, "listings", "--id-field", "sku", state="other")
        event_count = len(read_feed(url, "listings"))
        summary = f"the second run exited with {exit_code}, and {event_count} of 100 rows are saved"
        print(summary)
        return f"{summary}: {output.strip()[-330:]}" if exit_code or event_count != 100 else None


run_reproduction(main)
