"""clients-91 (C8): with the roles read and write, `load` refuses a file with a new numeric field if
the index's only template maps strings as keywords. It must print the mappings with which
those roles suffice.

--control maps the field first. CEDARLINE selects the loader.
"""

import os

from load_support import create_index, run_load
from load_types_support import apply_proposal

from cluster import CONTROL, Cluster, run_reproduction, send_checked

CONTENTS_BY_FORMAT = {
    "csv": "title,price\nlamp,20\n",
    "ndjson": '{"title":"lamp","price":19.99}\n{"title":"desk","price":20}\n',
}


def main() -> str | None:
    with Cluster(1, memory="1500mb", cores=2, options=["--secure"]) as cluster:
        url, loader = cluster.urls[0], os.environ.get("CEDARLINE", "bin/cedarline")
        security, key_file = cluster.directory / "data/security", cluster.directory / "shop.apikey"
        os.environ["CEDARLINE_CA_CERTIFICATE"] = str(security / "ca.crt")
        os.environ["CEDARLINE_API_KEY_FILE"] = str(security / "admin.apikey")
        key = send_checked(url, "PUT", "/_security/api_keys/shop", {"roles": ["read", "write"]})
        key_file.write_text(key["api_key"])
        options = [f"--ca-certificate={security / 'ca.crt'}", f"--api-key-file={key_file}"]
        template = {"match_mapping_type": "string", "mapping": {"type": "keyword"}}
        mappings = {
            "dynamic_templates": [{"strings": template}],
            "properties": {"price": {"type": "double"}} if CONTROL else {},
        }
        failed_formats = []
        for name, content in CONTENTS_BY_FORMAT.items():
            create_index(url, name, mappings=mappings)
            file = cluster.directory / f"listings.{name}"
            file.write_text(content)
            if name == "csv" or not CONTROL:
                # The refusal must print the mappings, which an administrator then adds.
                apply_proposal(cluster, url, file, name, *options, executable=loader)
            if run_load(cluster, url, file, name, *options, executable=loader):
                failed_formats.append(name)
        return f"load failed for {failed_formats}" if failed_formats else None


run_reproduction(main)
