"""C8, docs/load.md: further inputs that load misreads, with exit code 0 and no warning. --control
changes one detail of each.
"""

from clients_support import run_load

from cluster import CONTROL, Cluster, run_reproduction, send_checked

RUNS_IN_CI = True
ALL = {"match_all": {}}
# name: (extension, content, (trigger text, control text), mappings, options, query, expected count)
CASES = {
    "tsv-quote": (
        "tsv",
        'sku\ttitle\tprice\n1\t"Retro lamp\t5\n2\tchair\t6\n3\tmonitor 24"\t700\n4\tdesk\t8\n',
        ('"Retro', "Retro"),
        {},
        [],
        ALL,
        4,
    ),
    "null-marker-ids": (
        "csv",
        "sku,price\nA1,5\nNULL,6\nNULL,7\n",
        ("NULL,7", "A3,7"),
        {},
        ["--id-field", "sku"],
        ALL,
        3,
    ),
    "rounded-ids": (
        "csv",
        "ean,price\n4.00638E+12,6\n4.00638E+12,7\n",
        ("4.00638E+12,7", "4006381333931,7"),
        {},
        ["--id-field", "ean"],
        ALL,
        2,
    ),
    "upsert-numbers": (
        "ndjson",
        '{"update":{"_id":"1"}}\n{"doc":{},"upsert":{"price":20}}\n{"update":{"_id":"2"}}\n{"doc":{},"upsert":{"price":19.99}}\n',
        ('"doc":{},"upsert"', '"doc_as_upsert":true,"doc"'),
        {},
        ["--concurrency", "1"],
        {"range": {"price": {"gt": 19.5}}},
        2,
    ),
    "null-action-id": (
        "ndjson",
        '{"index":{"_id":null}}\n{"sku":"A1"}\n',
        ('"_id":null', ""),
        {},
        ["--id-field", "sku"],
        {"ids": {"values": ["A1"]}},
        1,
    ),
    "geo-point-case": (
        "csv",
        "Location.lat,Location.lon\n52.5,13.4\n",
        ("Location", "location"),
        {"properties": {"location": {"type": "geo_point"}}},
        [],
        {"exists": {"field": "location"}},
        1,
    ),
}


def main():
    violations = []
    with Cluster(1, memory="1500mb", cores=2) as cluster:
        url = cluster.urls[0]
        for name, (
            extension,
            content,
            replacement,
            mappings,
            options,
            query,
            expected_count,
        ) in CASES.items():
            send_checked(
                url,
                "PUT",
                f"/{name}",
                {
                    "settings": {"number_of_shards": 1, "number_of_replicas": 0},
                    "mappings": mappings,
                },
            )
            file = cluster.directory / f"{name}.{extension}"
            file.write_text(content.replace(*replacement) if CONTROL else content)
            exit_code, output = run_load(cluster, url, file, name, *options)
            count = send_checked(url, "POST", f"/{name}/_count", {"query": query})["count"]
            if exit_code == 0 and "Warning" not in output and count != expected_count:
                violations.append(f"{name}: {count} of {expected_count} documents match")
    return "; ".join(violations) or None


run_reproduction(main)
