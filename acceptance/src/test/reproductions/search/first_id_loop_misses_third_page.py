"""search-10: a loop that sends the first scroll id for every page, as OpenSearch allows, gets a 400
instead of the third page.

--control sends the id of the latest page.
"""

from discovery_support import format_error, run_on_node
from search_support import create_index, index_documents, list_ids

from cluster import CONTROL, run_reproduction, send_checked, send_request


def check_scroll(url: str) -> str | None:
    create_index(url, "listings", {"price": {"type": "long"}})
    index_documents(url, "listings", {number: {"price": number} for number in range(30)})
    first_page = page = send_checked(url, "POST", "/listings/_search?scroll=1m", {"size": 10})
    while list_ids(page):
        body = {"scroll_id": (page if CONTROL else first_page)["_scroll_id"], "scroll": "1m"}
        status, page = send_request(url, "POST", "/_search/scroll", body)
        if status != 200:
            return f"the loop gets {format_error(status, page)}"
    return None


run_reproduction(lambda: run_on_node(check_scroll))
