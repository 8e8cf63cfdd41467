"""C8: files that `load` reads wrongly, with exit code 0 and no warning. A refusal or a warning
counts as right.

Each case has a file, options, mappings, a query, and the number of documents that must match it.
--control loads the same data in a spelling that the loader reads correctly.
"""

import gzip
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field, replace

from clients_support import run_load

from cluster import CONTROL, Cluster, run_reproduction, send_checked


@dataclass
class Case:
    content: str | bytes
    query: dict
    expected_count: int
    control: dict
    options: tuple = ()
    mappings: dict = field(default_factory=dict)
    encoding: str = "utf-8"
    extension: str = "csv"


DATE_MAPPINGS = {"properties": {"listed": {"type": "date"}}}
STRINGS_AS_KEYWORDS = {
    "dynamic_templates": [
        {"strings": {"match_mapping_type": "string", "mapping": {"type": "keyword"}}}
    ]
}
GZIP_MEMBERS = [
    gzip.compress(b'{"_id":"1","price":1}\n'),
    gzip.compress(b'{"_id":"2","price":2}\n'),
]
CASES = {
    "named-time-zone-is-dropped": Case(
        "_id,listed\n1,2024-01-31 22:30:00 PST\n2,2024-02-01 07:30:00 CET\n",
        {"term": {"listed": "2024-02-01T06:30:00Z"}},
        2,
        options=("--date-format", "yyyy-MM-dd HH:mm:ss z"),
        control={
            "content": "_id,listed\n1,2024-01-31 22:30:00-08:00\n2,2024-02-01 07:30:00+01:00\n",
            "options": (),
        },
    ),
    "time-of-day-is-dropped": Case(
        "_id,listed\n1,31/01/2024 10:30:00\n",
        {"range": {"listed": {"gte": "2024-01-31T10:30:00Z"}}},
        1,
        options=("--date-format", "dd/MM/yyyy hh:mm:ss"),
        control={"options": ("--date-format", "dd/MM/yyyy HH:mm:ss")},
    ),
    "compact-timestamp-is-read-as-epoch-millis": Case(
        "_id,listed\n1,20240131103000\n",
        {"term": {"listed": "2024-01-31T10:30:00Z"}},
        1,
        mappings=DATE_MAPPINGS,
        control={"options": ("--date-format", "yyyyMMddHHmmss")},
    ),
    "column-with-only-na-is-dropped": Case(
        "_id,region\n1,NA\n2,NA\n",
        {"match": {"region": "NA"}},
        2,
        control={"content": "_id,region\n1,NA\n2,NA\n3,EU\n"},
    ),
    "utf-16le-byte-order-mark-stays-in-header": Case(
        "\ufeff_id\ttitle\r\nL1\tlamp\r\n",
        {"ids": {"values": ["L1"]}},
        1,
        options=("--encoding", "UTF-16LE"),
        encoding="utf-16-le",
        extension="tsv",
        control={"options": ("--encoding", "UTF-16")},
    ),
    "two-columns-overwrite-one-field": Case(
        "_id,Price,PRICE\n1,10,20\n",
        {"bool": {"should": [{"term": {"price": 10}}, {"term": {"Price": 10}}]}},
        1,
        mappings={"properties": {"price": {"type": "long"}}},
        control={"mappings": {}},
    ),
    "fractions-are-truncated-beside-a-string-template": Case(
        '{"_id":"1","price":20}\n{"_id":"2","price":19.99}\n',
        {"range": {"price": {"gt": 19.5}}},
        2,
        options=("--concurrency", "1"),
        mappings=STRINGS_AS_KEYWORDS,
        extension="ndjson",
        control={"mappings": {}},
    ),
    "gzip-ends-at-a-damaged-member-header": Case(
        GZIP_MEMBERS[0] + b"\0" + GZIP_MEMBERS[1][1:],
        {"match_all": {}},
        2,
        extension="ndjson.gz",
        control={"content": b"".join(GZIP_MEMBERS)},
    ),
    "ids-with-unpaired-surrogates-collide": Case(
        '{"_id":"x\\ud83d","price":1}\n{"_id":"x\\ud83e","price":2}\n',
        {"match_all": {}},
        2,
        extension="ndjson",
        control={
            "content": '{"_id":"x\\ud83d\\ude00","price":1}\n{"_id":"x\\ud83e\\udd14","price":2}\n'
        },
    ),
    "superscript-becomes-a-digit": Case(
        "_id,price\n1,1200\u00b9\n2,900\n3,800\n",
        {"term": {"price": 12001}},
        0,
        control={"content": "_id,price\n1,1200\n2,900\n"},
    ),
}


def check_case(cluster, name):
    case = replace(CASES[name], **CASES[name].control) if CONTROL else CASES[name]
    url, file = cluster.urls[0], cluster.directory / f"{name}.{case.extension}"
    file.write_bytes(
        case.content if isinstance(case.content, bytes) else case.content.encode(case.encoding)
    )
    send_checked(
        url, "PUT", f"/{name}", {"settings": {"number_of_shards": 1}, "mappings": case.mappings}
    )
    exit_code, output = run_load(cluster, url, file, name, *case.options)
    if exit_code != 0 or "Warning" in output:
        print(f"{name}: exit code {exit_code}, reported: {output.splitlines()}")
        return None
    count = send_checked(url, "POST", f"/{name}/_count", {"query": case.query})["count"]
    sources = [
        hit["_source"] for hit in send_checked(url, "GET", f"/{name}/_search")["hits"]["hits"]
    ]
    print(f"{name}: {count} matches, expected {case.expected_count}; documents {ascii(sources)}")
    return None if count == case.expected_count else name


def main():
    with Cluster(3, memory="3gb", cores=3) as cluster, ThreadPoolExecutor(2) as executor:
        return (
            ", ".join(filter(None, executor.map(lambda name: check_case(cluster, name), CASES)))
            or None
        )


run_reproduction(main)
