"""clients-96 (C7): a nightly load of latest.csv, a link to a dated file without ids, into a new
empty index looks up all rows once for each earlier night, although those indices are deleted.

--control names the dated file instead of the link. CEDARLINE selects the loader.
"""

import os
import time

from clients_support import start_http_proxy
from load_support import load_new_rows

from cluster import BASE_PORT, CONTROL, Cluster, run_reproduction, send_checked

NIGHT_COUNT = 8
ROW_COUNT = 10_000


def main(is_empty: bool = True) -> str | None:
    with Cluster(1, memory="1500mb", cores=2) as cluster:
        url, link = cluster.urls[0], cluster.directory / "latest.csv"
        loader, paths, lookup_counts = os.environ.get("CEDARLINE", "bin/cedarline"), [], []
        proxy_url = start_http_proxy(BASE_PORT + 50, url, lambda _, path: paths.append(path))
        for night in range(NIGHT_COUNT):
            index, file = f"listings-{night}", cluster.directory / f"export-{night}.csv"
            file.write_text("title,price\n" + "".join(f"L{i},{night}\n" for i in range(ROW_COUNT)))
            link.unlink(missing_ok=True)
            link.symlink_to(file)
            send_checked(url, "PUT", f"/{index}", {"settings": {"number_of_replicas": 0}})
            if not is_empty:
                send_checked(url, "PUT", f"/{index}/_doc/other", {})
            paths.clear()
            start_time, source = time.monotonic(), file if CONTROL else link
            assert load_new_rows(cluster, proxy_url, source, index, executable=loader) == 0
            lookup_counts.append(sum("/_mget" in path or "/_search" in path for path in paths))
            print(f"night {night}: {time.monotonic() - start_time:.1f} s")
            send_checked(url, "DELETE", f"/{index}")
        if lookup_counts[-1] > lookup_counts[-2] > lookup_counts[-3]:
            return f"the lookups grow with each night: {lookup_counts}"
        return None


if __name__ == "__main__":
    run_reproduction(main)
