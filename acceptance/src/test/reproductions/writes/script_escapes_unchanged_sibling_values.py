"""W19, W20: a script rewrites the unchanged values beside its field, and can exceed the size limit.

`ctx._source.offer.likes++` prints the whole object `offer` again, in which each 4-byte emoji
becomes 12 bytes of escapes. A document of 1.6 MB then gets a 413 for the limit of 4 MiB, although
the update adds no byte. docs/api.md says that all values of an update keep their bytes. --control
sends the change as a partial document.
"""

import json

from by_query_support import create_index

from cluster import CONTROL, run_reproduction, send_checked, send_request, start_single_node

RUNS_IN_CI = True
SOURCE = {"offer": {"likes": 1, "text": "\N{COUCH AND LAMP}" * 400_000}}


def main() -> str | None:
    with start_single_node() as cluster:
        url = cluster.urls[0]
        create_index(url, "listings", {"dynamic": False})
        body = json.dumps(SOURCE, ensure_ascii=False).encode()
        send_checked(url, "PUT", "/listings/_doc/L1", body)
        update = (
            {"doc": {"offer": {"likes": 2}}} if CONTROL else {"script": "ctx._source.offer.likes++"}
        )
        status, response = send_request(url, "POST", "/listings/_update/L1", update)
        if status == 200:
            return None
        return (
            f"an increment in a document of {len(body)} bytes got {status}: "
            f"{response['error']['reason']}"
        )


run_reproduction(main)
