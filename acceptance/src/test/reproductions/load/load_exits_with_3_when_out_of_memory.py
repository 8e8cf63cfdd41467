"""C8: a load that runs out of heap exits with 3, which means that all rows but the reported ones
are loaded.

derived-ids: 900,000 valid rows without ids, and a heap of 64 MiB (the default with 256 MiB of
memory).
unclosed-quote: a CSV file of 100 MB with one unclosed quote, and a heap of 256 MiB (the default
with 1 GiB); expected: exit code 1.
--control gives both a heap of 1 GiB.
"""

import clients_support

from cluster import CONTROL, Cluster, run_reproduction, send_checked

CASES = {
    "derived-ids": ("64m", 900_000, lambda row: f"{row},lamp\n"),
    "unclosed-quote": (
        "256m",
        100_000,
        lambda row: f"{row}," + '"' * (row == 5) + "20 \u20ac lamp " * 100 + "\n",
    ),
}


def main():
    violations = []
    with Cluster(1, memory="2gb", cores=3) as cluster:
        url = cluster.urls[0]
        for name, (heap_size, row_count, format_row) in CASES.items():
            send_checked(
                url,
                "PUT",
                f"/{name}",
                {"settings": {"number_of_shards": 1, "number_of_replicas": 0}},
            )
            file = cluster.directory / f"{name}.csv"
            file.write_text(
                "price,title\n" + "".join(map(format_row, range(row_count))), encoding="utf-8"
            )
            clients_support.COMMAND_ENVIRONMENT["CEDARLINE_JAVA_OPTS"] = "-Xmx" + (
                "1g" if CONTROL else heap_size
            )
            exit_code, output = clients_support.run_load(cluster, url, file, name)
            send_checked(url, "POST", f"/{name}/_refresh")
            document_count = send_checked(url, "GET", f"/{name}/_count")["count"]
            summary = (
                f"{name}: exit code {exit_code}, {document_count} of {row_count} rows loaded, "
                f"{output.count('Rejected line')} reported"
            )
            print(summary, "|", output.splitlines()[-1])
            if exit_code == 3:
                violations.append(summary)
    return "; ".join(violations) or None


run_reproduction(main)
