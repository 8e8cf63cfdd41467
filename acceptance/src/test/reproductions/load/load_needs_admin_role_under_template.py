"""clients-67 (C8): with the roles read and write, `load` can no longer load a field with whole and
fractional numbers into an index whose templates already map both alike.

--control has no whole price. CEDARLINE selects the loader.
"""

import os

from clients_support import run_load
from load_support import create_index

from cluster import CONTROL, Cluster, run_reproduction, send_checked


def main() -> str | None:
    with Cluster(1, memory="1500mb", cores=2, options=["--secure"]) as cluster:
        url, file = cluster.urls[0], cluster.directory / "listings.ndjson"
        security, key_file = cluster.directory / "data/security", cluster.directory / "shop.apikey"
        os.environ["CEDARLINE_CA_CERTIFICATE"] = str(security / "ca.crt")
        os.environ["CEDARLINE_API_KEY_FILE"] = str(security / "admin.apikey")
        key = send_checked(url, "PUT", "/_security/api_keys/shop", {"roles": ["read", "write"]})
        key_file.write_text(key["api_key"])
        templates = [
            {name: {"match_mapping_type": name, "mapping": {"type": "double"}}}
            for name in ("long", "double")
        ]
        create_index(url, "listings", mappings={"dynamic_templates": templates})
        file.write_text(f'{{"price":19.99}}\n{{"price":{20.5 if CONTROL else 20}}}\n')
        options = [f"--ca-certificate={security / 'ca.crt'}", f"--api-key-file={key_file}"]
        loader = os.environ.get("CEDARLINE", "bin/cedarline")
        exit_code, output = run_load(cluster, url, file, "listings", *options, executable=loader)
        return f"load exited with {exit_code}: {output.splitlines()[-1]}" if exit_code else None


run_reproduction(main)
