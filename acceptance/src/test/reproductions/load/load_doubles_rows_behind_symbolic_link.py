"""C7: changed content at the same path is not refused, and all its old rows are doubled, if the
path has a symbolic link.

current/listings.csv is loaded, current is pointed at an export with one more row, and the command
is repeated.
--control rewrites the file in the same directory.
"""

from clients_support import read_feed, run_load

from cluster import CONTROL, Cluster, run_reproduction, send_checked

RUNS_IN_CI = True


def main():
    with Cluster(1, memory="1500mb", cores=2) as cluster:
        url, link, exit_codes = cluster.urls[0], cluster.directory / "current", []
        send_checked(
            url, "PUT", "/listings", {"settings": {"number_of_shards": 1, "number_of_replicas": 0}}
        )
        send_checked(url, "PUT", "/_feed/audit", {"index": "listings"})
        for row_count in (1000, 1001):
            export_directory = cluster.directory / ("export" if CONTROL else f"export-{row_count}")
            export_directory.mkdir(exist_ok=True)
            (export_directory / "listings.csv").write_text(
                "title,price\n" + "".join(f"lamp,{row}\n" for row in range(row_count))
            )
            link.unlink(missing_ok=True)
            link.symlink_to(export_directory)
            exit_codes.append(run_load(cluster, url, link / "listings.csv", "listings")[0])
        event_count = len(read_feed(url, "audit"))
        summary = f"exit codes {exit_codes}; 1001 distinct rows made {event_count} events"
        print(summary)
        return summary if event_count > 1001 else None


run_reproduction(main)
