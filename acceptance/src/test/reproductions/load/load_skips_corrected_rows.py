"""C8: --restart counts corrected rows as unchanged if the first load's column type reads both
spellings alike.

A template maps zip as keyword. The first export has lost the leading zeros (2134); the second has
them (02134).
--control maps zip as keyword explicitly.
"""

from clients_support import read_feed
from load_support import create_index, run_load

from cluster import CONTROL, Cluster, run_reproduction, send_checked

RUNS_IN_CI = True


def main():
    with Cluster(1, memory="1500mb", cores=2) as cluster:
        url, file, keyword = (
            cluster.urls[0],
            cluster.directory / "listings.csv",
            {"type": "keyword"},
        )
        create_index(
            url,
            "listings",
            mappings={"properties": {"zip": keyword}}
            if CONTROL
            else {"dynamic_templates": [{"zip": {"match": "zip", "mapping": keyword}}]},
        )
        for prefix in ("", "0"):
            file.write_text(
                "title,zip\n" + "".join(f"lamp,{prefix}{code}\n" for code in range(2100, 2200))
            )
            if not CONTROL and not prefix:
                # An unmapped column under a template is refused.
                assert run_load(cluster, url, file, "listings") == 1
                properties = {"title": {"type": "text"}, "zip": keyword}
                send_checked(url, "PUT", "/listings/_mapping", {"properties": properties})
            # The second file's values equal the first's as numbers, so they count as repeats.
            if exit_code := run_load(
                cluster, url, file, "listings", "--append", "--allow-duplicates"
            ):
                raise RuntimeError(f"load exited with {exit_code}")
        loaded_count = sum(
            str(event["after"]["zip"]).startswith("0") for event in read_feed(url, "listings")
        )
        summary = f"exit code 0, and {loaded_count} of 100 corrected rows are loaded"
        print(summary)
        return summary if loaded_count != 100 else None


run_reproduction(main)
