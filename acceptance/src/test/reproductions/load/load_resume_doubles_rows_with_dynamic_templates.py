"""C7: a CSV load into an index with dynamic_templates is killed once and resumed; rows are doubled.

The template maps *_id to keyword. The first run sends {"seller_id":7}; the second finds the field
mapped and sends {"seller_id":"7"}, which has another derived id. With --id-field, the same rows get
a 422 and are reported as rejected although they are saved. Without any kill, --restart doubles
every row without an id.
--control maps seller_id explicitly instead.
"""

import threading

from clients_support import read_feed, run_load, start_http_proxy, start_load
from load_types_support import apply_proposal

from cluster import BASE_PORT, CONTROL, Cluster, run_reproduction, send_checked

ROW_COUNT = 20000
TEMPLATE_MAPPINGS = {
    "dynamic_templates": [{"ids": {"match": "*_id", "mapping": {"type": "keyword"}}}]
}
EXPLICIT_MAPPINGS = {"properties": {"seller_id": {"type": "keyword"}}}


def create_index_and_file(cluster, index):
    url = cluster.urls[0]
    send_checked(
        url, "PUT", f"/{index}", {"mappings": EXPLICIT_MAPPINGS if CONTROL else TEMPLATE_MAPPINGS}
    )
    send_checked(url, "PUT", f"/_feed/{index}", {"index": index})
    file = cluster.directory / f"{index}.csv"
    file.write_text(
        "sku,seller_id,title\n" + "".join(f"S{i},{1000 + i},lamp\n" for i in range(ROW_COUNT))
    )
    if not CONTROL:
        apply_proposal(cluster, url, file, index)
    return file


def check_resume(cluster, index, proxy_port, *options):
    url = cluster.urls[0]
    file = create_index_and_file(cluster, index)
    first_bulk_saved = threading.Event()
    # The proxy only times the kill; it delivers every response.
    proxy_url = start_http_proxy(
        proxy_port, url, lambda _, path: first_bulk_saved.set() if "_bulk" in path else None
    )
    process = start_load(cluster, proxy_url, file, index, *options)
    if not first_bulk_saved.wait(100):
        raise TimeoutError("the load sent no bulk")
    process.kill()
    process.wait()
    exit_code, output = run_load(cluster, proxy_url, file, index, *options)
    return check_counts(url, index, exit_code, output)


def check_counts(url, index, exit_code, output):
    document_count = send_checked(url, "GET", f"/{index}/_count")["count"]
    event_count = len(read_feed(url, index))
    summary = (
        f"{index}: {ROW_COUNT} rows gave {document_count} documents and {event_count} events; "
        f"exit code {exit_code}: {output.splitlines()[-1]}"
    )
    print(summary)
    return (
        None if (document_count, event_count, exit_code) == (ROW_COUNT, ROW_COUNT, 0) else summary
    )


def check_restart(cluster, index):
    url = cluster.urls[0]
    file = create_index_and_file(cluster, index)
    run_load(cluster, url, file, index)
    exit_code, output = run_load(cluster, url, file, index, "--restart")
    return check_counts(url, index, exit_code, output)


def main():
    with Cluster(3, memory="3gb", cores=3) as cluster:
        violations = [
            check_resume(cluster, "derived-ids", BASE_PORT + 90),
            check_resume(cluster, "own-ids", BASE_PORT + 91, "--id-field", "sku"),
            check_restart(cluster, "restart"),
        ]
    return " | ".join(filter(None, violations)) or None


run_reproduction(main)
