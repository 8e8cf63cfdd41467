"""analysis-1 (B1): a text that ends in half of an emoji is saved, but none of its words is found.

--control writes the whole emoji.
"""

from cluster import CONTROL, Cluster, run_reproduction, send_checked


def main():
    with Cluster(1, memory="1gb", cores=2) as cluster:
        url = cluster.urls[0]
        source = {"title": "oak table " + ("\U0001f600" if CONTROL else "\ud83d")}
        send_checked(url, "PUT", "/listings/_doc/1?refresh=true", source)
        query = {"query": {"match": {"title": "oak"}}}
        if (count := send_checked(url, "POST", "/listings/_count", query)["count"]) != 1:
            return f"a word of the saved title has {count} matches"


run_reproduction(main)
