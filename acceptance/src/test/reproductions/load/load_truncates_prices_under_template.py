"""clients-59 (C8): under a dynamic template for decimals, `load` sends a CSV's first price 20.00 as
the integer 20. The template does not match, the field becomes a long, and 19.99 is indexed as 19.

--control omits the template.
"""

import os

from load_types_support import run_load_with_proposal

from cluster import CONTROL, Cluster, run_reproduction, send_checked

CSV_CONTENT = "_id,price\nL1,20.00\nL2,19.99\nL3,19.75\n"
TEMPLATE = {
    "match_mapping_type": "double",
    "mapping": {"type": "scaled_float", "scaling_factor": 100},
}


def main(file_name: str = "listings.csv", content: str = CSV_CONTENT) -> str | None:
    executable = os.environ.get("CEDARLINE", "bin/cedarline")
    with Cluster(1, memory="1500mb", cores=2, executable=executable) as cluster:
        url, file = cluster.urls[0], cluster.directory / file_name
        mappings = {} if CONTROL else {"dynamic_templates": [{"decimals": TEMPLATE}]}
        definition = {"settings": {"number_of_replicas": 0}, "mappings": mappings}
        send_checked(url, "PUT", "/listings", definition)
        file.write_text(content)
        options = ["--concurrency=1"]
        exit_code = run_load_with_proposal(
            cluster, url, file, "listings", *options, executable=executable
        )
        assert exit_code == 0
        mapping = send_checked(url, "GET", "/listings/_mapping")["listings"]["mappings"]
        query = {"query": {"range": {"price": {"gte": 19.5}}}}
        hit_count = send_checked(url, "POST", "/listings/_count", query)["count"]
        if hit_count != 3:
            return (
                f"load exited with 0, but price is mapped as {mapping['properties']['price']}, "
                f"and {hit_count} of 3 documents match price >= 19.5"
            )
    return None


if __name__ == "__main__":
    run_reproduction(main)
