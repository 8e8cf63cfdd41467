"""clients-8: a load creates its index again, without its mappings, after the index was deleted.

--control deletes the index after the load.
"""

import threading

from clients_support import start_http_proxy
from load_support import create_index, run_load

from cluster import BASE_PORT, CONTROL, Cluster, run_reproduction, send_checked, send_request


def main():
    with Cluster(1, memory="1500mb", cores=2) as cluster:
        url, file = cluster.urls[0], cluster.directory / "listings.csv"
        file.write_text("id,title\n" + "".join(f"{row},lamp\n" for row in range(30_000)))
        create_index(url, "listings")
        bulk_answered, deleted = threading.Event(), threading.Event()

        def delete_after_first_batch(_, path):
            if "_bulk" in path:
                bulk_answered.set()
            elif bulk_answered.is_set() and not deleted.is_set() and not CONTROL:
                deleted.set()
                send_checked(url, "DELETE", "/_feed/listings")
                send_checked(url, "DELETE", "/listings")

        proxy_url = start_http_proxy(BASE_PORT + 90, url, delete_after_first_batch)
        run_load(cluster, proxy_url, file, "listings", "--concurrency=1")
        if CONTROL:
            send_checked(url, "DELETE", "/_feed/listings")
            send_checked(url, "DELETE", "/listings")
        elif not deleted.is_set():
            raise RuntimeError("the load sent no request after a bulk")
        if (status := send_request(url, "GET", "/listings")[0]) != 404:
            return f"the deleted index answers {status}, expected 404"


run_reproduction(main)
