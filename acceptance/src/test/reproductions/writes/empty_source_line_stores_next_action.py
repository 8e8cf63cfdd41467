"""W9: a bulk item with an empty source line must fail alone, or its whole request with no write.

The parser skips the empty line, and stores the next action line as the document. --control sends
the invalid source null instead.
"""

from cluster import CONTROL, Cluster, run_reproduction, send_checked, send_request

RUNS_IN_CI = True


def main() -> str | None:
    with Cluster(1, memory="1gb", cores=2) as cluster:
        url = cluster.urls[0]
        for document_id in ("L1", "L2"):
            send_checked(url, "PUT", f"/listings/_doc/{document_id}", {"price": 1})
        source_line = b"null" if CONTROL else b""
        body = b'{"index":{"_id":"L1"}}\n%s\n{"delete":{"_id":"L2"}}\n' % source_line
        bulk_status, response = send_request(url, "POST", "/listings/_bulk", body)
        source = send_checked(url, "GET", "/listings/_source/L1")
        status = send_request(url, "GET", "/listings/_doc/L2")[0]
        if source != {"price": 1} or (bulk_status, status) not in ((200, 404), (400, 200)):
            has_errors = response.get("errors")
            return f"errors is {has_errors}, L1 is {source}, and a get of L2 has {status}"
        return None


run_reproduction(main)
