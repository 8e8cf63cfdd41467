"""C10, C7: a load that replaces rows without ids writes them twice if another machine resumes it.

The file is loaded with the wrong --date-format. Its --restart with the right one is killed in its
third bulk, a replaced document is edited, and the command is repeated with another state directory.
--control repeats it with the checkpoint.
"""

from clients_support import read_feed
from connectors_support import (
    create_index,
    get_source,
    run_checked_load,
    run_killed_load,
    run_load,
    write_file,
)

from cluster import CONTROL, run_reproduction, send_checked, start_single_node

RUNS_IN_CI = True


def main():
    with start_single_node() as cluster:
        url, options = cluster.urls[0], ("--date-format", "d/M/yyyy")
        create_index(url, "sales")
        rows = "".join(f"01/02/2024,{number}\n" for number in range(500))
        file = write_file(cluster, "sales.csv", "sold,price\n" + rows)
        run_checked_load(cluster, file, "sales", "--date-format", "M/d/yyyy")
        send_checked(url, "PUT", "/_feed/replacements", {"index": "sales"})
        run_killed_load(cluster, file, "sales", 3, "--bulk-size", 100, "--restart", *options)
        edited_id = read_feed(url, "replacements")[0]["id"]
        send_checked(url, "POST", f"/sales/_update/{edited_id}", {"doc": {"price": 9999}})
        exit_code, _ = run_load(
            cluster, file, "sales", *options, state="state" if CONTROL else "other"
        )
        event_count = len(read_feed(url, "replacements"))
        summary = (
            f"exit code {exit_code}; 500 replacements and one edit made {event_count} events, and"
            f" the edited document is {get_source(url, 'sales', edited_id)}"
        )
        print(summary)
        return summary if event_count > 501 else None


run_reproduction(main)
