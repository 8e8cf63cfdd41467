"""clients-6 (C8): in a CSV with commas as delimiters, one column has decimal commas, but `45.000`
in another is loaded as 45.

--control has semicolons as delimiters.
"""

from load_support import run_load

from cluster import CONTROL, Cluster, run_reproduction, send_request


def main() -> str | None:
    with Cluster(1, memory="1500mb", cores=2) as cluster:
        url, file = cluster.urls[0], cluster.directory / "listings.csv"
        text = '_id;price;mileage\nL1;"19,99";45.000\n'
        file.write_text(text if CONTROL else text.replace(";", ","))
        if run_load(cluster, url, file, "listings"):
            return None  # C8 permits a refusal of an ambiguous value.
        mileage = send_request(url, "GET", "/listings/_doc/L1")[1]["_source"]["mileage"]
        return "exit code 0, but 45.000 is stored as 45" if mileage == 45 else None


run_reproduction(main)
