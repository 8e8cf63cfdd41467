"""W21, W22: a mapping change without a rollover changes the matches of a running by-query task.

Case "own-field" has one request and nothing beside it. `_update_by_query` sets `note` on the 3,000
matches of a `simple_query_string` with a stop word. Its first batch maps `note` dynamically, with
the standard analyzer, so later pages require the stop word in `note` and find nothing.
Case "search-analyzer": `PUT _mapping` sets a `search_analyzer` during a `_delete_by_query`.
A refused mapping change, or a task that ends with a failure, is accepted.
--control maps `note` before the task, and changes `meta` instead of `search_analyzer`.
"""

from by_query_support import count_documents
from history_support import FaultCluster
from writes_support import index_documents, read_events

from cluster import CONTROL, run_reproduction, send_checked, send_request, wait_for_task

RUNS_IN_CI = True


def check_own_field(url):
    english = {"type": "text", "analyzer": "english"}
    properties = {"title": english, "note": english} if CONTROL else {"title": english}
    send_checked(url, "PUT", "/own-field", {"mappings": {"properties": properties}})
    sources = {f"L{number:04}": {"title": "Table and chairs"} for number in range(3000)}
    index_documents(url, "own-field", sources)
    query = {"simple_query_string": {"query": "table and chairs", "default_operator": "and"}}
    match_count = count_documents(url, "own-field", query)
    if match_count != 3000:
        raise RuntimeError(f"match_count is {match_count}, expected 3000")
    body = {"query": query, "doc": {"note": "pickup only"}}
    status, response = send_request(url, "POST", "/own-field/_update_by_query", body)
    updated_count = count_documents(url, "own-field", {"exists": {"field": "note"}})
    if updated_count == match_count or status != 200 or response["failures"]:
        return None
    return (
        f"own-field: {updated_count} of {match_count} matches were updated; the response has "
        f"status 200, total {response['total']}, {response['version_conflicts']} conflicts and "
        "no failure"
    )


def check_search_analyzer(url):
    index = "search-analyzer"
    field = {"type": "text", "analyzer": "standard"}
    send_checked(url, "PUT", f"/{index}", {"mappings": {"properties": {"title": field}}})
    sources = {f"L{n:04}": {"title": "glass" if n % 10 else "glasses"} for n in range(3000)}
    index_documents(url, index, sources)
    send_checked(url, "PUT", "/_feed/audit", {"index": index})
    parameters = "wait_for_completion=false&scroll_size=100&requests_per_second=1"
    body = {"query": {"match": {"title": "glasses"}}}
    task = send_checked(url, "POST", f"/{index}/_delete_by_query?{parameters}", body)["task"]
    change = {"meta": {"unit": "none"}} if CONTROL else {"search_analyzer": "english"}
    send_request(url, "PUT", f"/{index}/_mapping", {"properties": {"title": field | change}})
    send_checked(url, "POST", f"/_delete_by_query/{task}/_rethrottle?requests_per_second=-1")
    response = wait_for_task(url, task)["response"]
    titles = [sources[event["id"]]["title"] for event in read_events(url, "audit")]
    if "glass" not in titles and (len(titles) == 300 or response["failures"]):
        return None
    return (
        f"{index}: the task deleted {titles.count('glasses')} of 300 matches and "
        f"{titles.count('glass')} other documents, with {len(response['failures'])} failures"
    )


def main() -> str | None:
    with FaultCluster(1) as cluster:
        violations = [check(cluster.urls[0]) for check in (check_own_field, check_search_analyzer)]
        return "; ".join(filter(None, violations)) or None


run_reproduction(main)
