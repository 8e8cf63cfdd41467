"""clients-26 (C8): under a keyword template, --restart counts `1.10` as unchanged after `1.1`.

--control maps the column as keyword explicitly.
"""

from clients_support import read_feed
from load_support import create_index, run_load

from cluster import CONTROL, Cluster, run_reproduction, send_checked

RUNS_IN_CI = True
KEYWORD = {"type": "keyword"}
MAPPINGS = (
    {"properties": {"model": KEYWORD}}
    if CONTROL
    else {"dynamic_templates": [{"model": {"match": "model", "mapping": KEYWORD}}]}
)


def main():
    with Cluster(1, memory="1500mb", cores=2) as cluster:
        url, file = cluster.urls[0], cluster.directory / "listings.csv"
        create_index(url, "listings", mappings=MAPPINGS)
        for suffix in (".1", ".10"):
            rows = "".join(f"lamp,{number}{suffix}\n" for number in range(1, 101))
            file.write_text("title,model\n" + rows)
            if not CONTROL and suffix == ".1":
                # An unmapped column under a template is refused.
                assert run_load(cluster, url, file, "listings") == 1
                properties = {"title": {"type": "text"}, "model": KEYWORD}
                send_checked(url, "PUT", "/listings/_mapping", {"properties": properties})
            # The second file's values equal the first's as numbers, so they count as repeats.
            if exit_code := run_load(
                cluster, url, file, "listings", "--append", "--allow-duplicates"
            ):
                raise RuntimeError(f"load exited with {exit_code}")
        events = read_feed(url, "listings")
        loaded_count = sum(str(event["after"]["model"]).endswith(".10") for event in events)
        if loaded_count != 100:
            return f"exit code 0, and {loaded_count} of 100 corrected rows are loaded"


run_reproduction(main)
