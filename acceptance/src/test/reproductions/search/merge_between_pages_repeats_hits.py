"""J19 (S9): pages by relevance repeat hits if the term statistics change between them.

The statistics include deleted documents until a merge, as they do on another replica. --control
omits the merge.
"""

from search_support import create_index, index_documents, list_ids, run_search

from cluster import CONTROL, Cluster, run_reproduction, send_checked


def main():
    with Cluster(1, memory="1500mb", cores=2) as cluster:
        url = cluster.urls[0]
        create_index(url, "listings", {"title": {"type": "text"}})
        titles = ["red"] * 8 + ["blue"] * 5 + ["blue with other words"] + ["green"] * 500
        index_documents(url, "listings", dict(enumerate({"title": title} for title in titles)))
        for number in range(3):
            send_checked(url, "DELETE", f"/listings/_doc/{number}?refresh=true")
        body = {"query": {"match": {"title": "red blue"}}, "size": 5}
        first_page = list_ids(run_search(url, "listings", body))
        if not CONTROL:
            send_checked(url, "POST", "/listings/_forcemerge?max_num_segments=1")
        second_page = list_ids(run_search(url, "listings", {**body, "from": 5}))
        if repeated_ids := set(first_page) & set(second_page):
            return f"both pages have {sorted(repeated_ids)}"


run_reproduction(main)
