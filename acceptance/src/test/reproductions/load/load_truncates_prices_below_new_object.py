"""clients-59 (C8): below a new object that a template matches, a whole first price becomes a long.

--control starts with a price of 20.5.
"""

from load_support import create_index
from load_types_support import run_load_with_proposal

from cluster import CONTROL, Cluster, run_reproduction, send_checked


def main():
    with Cluster(1, memory="1500mb", cores=2) as cluster:
        url, file = cluster.urls[0], cluster.directory / "listings.csv"
        template = {"match": "*", "mapping": {"type": "{dynamic_type}"}}
        create_index(url, "listings", mappings={"dynamic_templates": [{"all": template}]})
        file.write_text(f"_id,offer.price\nL1,{20.5 if CONTROL else 20}\nL2,19.99\n")
        assert run_load_with_proposal(cluster, url, file, "listings", "--concurrency=1") == 0
        query = {"query": {"range": {"offer.price": {"gte": 19.5}}}}
        if (count := send_checked(url, "POST", "/listings/_count", query)["count"]) != 2:
            return f"{count} of 2 documents match offer.price >= 19.5"


run_reproduction(main)
