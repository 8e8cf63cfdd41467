"""discovery-13: adding a number to a string of digits gets a 400. OpenSearch joins them.

--control has a string with a letter.
"""

from discovery_support import format_error, run_on_node

from cluster import CONTROL, run_reproduction, send_checked, send_request


def check_update(url: str) -> str | None:
    send_checked(url, "PUT", "/listings/_doc/1", {"sku": "A20" if CONTROL else "20"})
    body = {"script": "ctx._source.sku += 1"}
    status, response = send_request(url, "POST", "/listings/_update/1", body)
    return None if status == 200 else f"the update gets {format_error(status, response)}"


run_reproduction(lambda: run_on_node(check_update))
