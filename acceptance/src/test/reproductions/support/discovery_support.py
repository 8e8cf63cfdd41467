"""Set-up and requests that the reproductions of vectors, saved searches and suggesters share."""

import json
from collections.abc import Callable

from search_support import run_search

from cluster import Cluster, send_request


def run_on_node(check: Callable[[str], str | None]) -> str | None:
    """Calls check with the URL of a new cluster of one node, and returns its result."""
    with Cluster(1, memory="2gb", cores=2) as cluster:
        return check(cluster.urls[0])


def create_knn_query(vector: list[float], k: int, **parameters) -> dict:
    return {"knn": {"embedding": {"vector": vector, "k": k, **parameters}}}


def list_option_texts(url: str, index: str, entry: dict) -> list[str]:
    """Returns the texts of the options for the first token of the suggestion entry."""
    response = run_search(url, index, {"suggest": {"entry": entry}})
    return [option["text"] for option in response["suggest"]["entry"][0]["options"]]


def send_search(url: str, index: str, body: dict) -> tuple[int, dict]:
    return send_request(url, "POST", f"/{index}/_search?request_cache=false", body, timeout=60)


def format_error(status: int, response: dict) -> str:
    return f"{status} {json.dumps(response['error']['reason'])[:160]}"
