"""At feature level 4, the request format YYYY is the calendar year in each API, also in an index
with analysis_version 2, whose nodes depend on the coordinator's marker.

--control uses the format yyyy.
"""

import json

from operations_support import Deployment, call_checked, write_documents

from cluster import CONTROL, run_reproduction

RUNS_IN_CI = True
FORMAT = "yyyy" if CONTROL else "YYYY"
QUERY = {"query": {"range": {"at": {"gte": "2021", "format": FORMAT}}}}


def main():
    with Deployment() as deployment:
        url = deployment.form_cluster(1)[0].url
        call_checked(url, "PUT", "/listings", {"settings": {"analysis_version": 2}})
        write_documents(url, "listings", [(key, {"at": "2021-01-02"}) for key in "ab"])
        call_checked(url, "POST", "/listings/_refresh")
        body = {**QUERY, "size": 1, "fields": [{"field": "at", "format": FORMAT}]}
        first_page = call_checked(url, "POST", "/listings/_search?scroll=1m", body)
        second_page = call_checked(
            url, "POST", "/_search/scroll", {"scroll_id": first_page["_scroll_id"]}
        )
        lines = ("{}\n" + json.dumps(body) + "\n").encode()
        responses = {
            "_search": call_checked(url, "POST", "/listings/_search", body),
            "_msearch": call_checked(url, "POST", "/listings/_msearch", lines)["responses"][0],
            "scroll": second_page,
        }
        for name, response in responses.items():
            fields = [hit["fields"] for hit in response["hits"]["hits"]]
            if fields != [{"at": ["2021"]}]:
                return f"{name} returns the fields {fields}"
        for name, key in [("_count", "count"), ("_delete_by_query", "deleted")]:
            match_count = call_checked(url, "POST", f"/listings/{name}", QUERY)[key]
            if match_count != 2:
                return f"{name} matches {match_count} of 2 documents"
    return None


run_reproduction(main)
