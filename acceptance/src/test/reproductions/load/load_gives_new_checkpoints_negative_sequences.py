"""C7, C8: after a checkpoint of release 0.2.0, new loads get sequences that derive from its
modification time. In a copied state directory, that checkpoint sorts after all of them.

A file is loaded by PREVIOUS_CEDARLINE, changed, and loaded by this build. The state directory is
copied as by `cp -r`. The file then returns to its first content, which must be refused or written.
--control preserves the modification times, as `cp -a` does.
"""

import os
import shutil

from load_support import create_index, run_load

from cluster import CONTROL, Cluster, run_reproduction, send_checked


def main() -> str | None:
    with Cluster(1, memory="1500mb", cores=2) as cluster:
        url, file = cluster.urls[0], cluster.directory / "listings.ndjson"

        def load_price(price: int, *options: str, executable: str = "bin/cedarline") -> int:
            file.write_text(f'{{"_id":"L1","price":{price}}}\n')
            return run_load(cluster, url, file, "listings", *options, executable=executable)

        create_index(url, "listings")
        assert load_price(100, executable=os.environ["PREVIOUS_CEDARLINE"]) == 0
        assert load_price(200, "--restart") == 0
        state_directory = cluster.directory / "load-state"
        source_directory = state_directory.rename(cluster.directory / "former-state")
        copy_function = shutil.copy2 if CONTROL else shutil.copy
        shutil.copytree(source_directory, state_directory, copy_function=copy_function)
        repeat_exit_code = load_price(200)
        exit_code = load_price(100)
        price = send_checked(url, "GET", "/listings/_source/L1")["price"]
        if repeat_exit_code != 0 or (exit_code == 0 and price != 100):
            return (
                f"the unchanged file got exit code {repeat_exit_code}; a load of price 100 got "
                f"exit code {exit_code}, and the index has {price}"
            )
        return None


run_reproduction(main)
