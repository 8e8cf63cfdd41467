"""clients-82 (C8): `load` sends a first price of 20.00 as 20, so a template's copy_to target
becomes a long.

--control starts with a price of 20.50.
"""

from load_types_support import run_load_with_proposal

from cluster import CONTROL, Cluster, run_reproduction, send_checked


def main():
    with Cluster(1, memory="1500mb", cores=2) as cluster:
        url, file = cluster.urls[0], cluster.directory / "current.csv"
        template = {"match": "price", "mapping": {"type": "double", "copy_to": "amounts"}}
        send_checked(
            url,
            "PUT",
            "/listings",
            {
                "settings": {"number_of_shards": 1},
                "mappings": {"dynamic_templates": [{"prices": template}]},
            },
        )
        file.write_text(f"_id,price\nL1,{'20.50' if CONTROL else '20.00'}\nL2,19.99\n")
        assert run_load_with_proposal(cluster, url, file, "listings", "--concurrency=1") == 0
        query = {"query": {"range": {"amounts": {"gte": 19.5}}}}
        if (count := send_checked(url, "POST", "/listings/_count", query)["count"]) != 2:
            return f"{count} of 2 documents match amounts >= 19.5"


run_reproduction(main)
