"""clients-90 (C8): under dynamic mapping, a resumed load converts a column by its former type,
although a rollover has made it a keyword. It stores 1.10 as 1.1.

--control maps the keyword before the load.
"""

from clients_support import start_http_proxy, start_load
from load_support import create_index
from load_types_support import resume_or_restart

from cluster import BASE_PORT, CONTROL, Cluster, run_reproduction, send_checked

ROW_COUNT = 40_000
MAPPINGS = {"properties": {"model": {"type": "keyword"}}}


def main() -> str | None:
    with Cluster(1, memory="1500mb", cores=2) as cluster:
        url, file = cluster.urls[0], cluster.directory / "listings.csv"
        create_index(url, "listings", mappings=MAPPINGS if CONTROL else {})
        file.write_text("_id,model\n" + "".join(f"{i + 1},1.10\n" for i in range(ROW_COUNT)))

        def kill_at_bulk(_: str, path: str) -> None:
            if "/_bulk" in path:
                process.kill()

        proxy_url = start_http_proxy(BASE_PORT + 50, url, kill_at_bulk)
        process = start_load(cluster, proxy_url, file, "listings")
        process.communicate()
        cluster.run_task("/listings/_rollover", {"mappings": MAPPINGS})
        if exit_code := resume_or_restart(cluster, url, file, "listings"):
            raise RuntimeError(f"the resumed load has exit code {exit_code}")
        model = send_checked(url, "GET", f"/listings/_doc/{ROW_COUNT}")["_source"]["model"]
        return None if model == "1.10" else f"the last row's keyword 1.10 is stored as {model!r}"


run_reproduction(main)
