"""S4, S9, S11: search_after with a value from _source is still not rounded, although the sort field
has one type wherever it is mapped.

Case unmapped: one index of the pattern lacks the field. Case rollover: one index of an open point
in time is rolled over.
--control maps the field everywhere, and starts no rollover.
"""

from cluster import CONTROL, Cluster, run_reproduction, send_checked

RUNS_IN_CI = True
MAPPINGS = {"mappings": {"properties": {"price": {"type": "scaled_float", "scaling_factor": 10}}}}
DOCUMENT_COUNT = 40


def read_pages(url, path, options):
    ids = []
    search = {
        "size": 5,
        "sort": [{"price": {"order": "asc", "unmapped_type": "double"}}, "_id"],
        **options,
    }
    while len(ids) < 5 * DOCUMENT_COUNT and (
        hits := send_checked(url, "POST", path, search)["hits"]["hits"]
    ):
        ids += [hit["_id"] for hit in hits]
        search["search_after"] = [hits[-1]["_source"]["price"], hits[-1]["_id"]]
    return ids


def main():
    with Cluster(1, memory="2gb", cores=4) as cluster:
        url, ids_by_case = cluster.urls[0], {}
        for name in ("listings-0", "listings-1"):
            send_checked(url, "PUT", f"/{name}", MAPPINGS)
        for number in range(DOCUMENT_COUNT):
            send_checked(
                url, "PUT", f"/listings-{number % 2}/_doc/L{number}", {"price": 2.54 + number // 20}
            )
        send_checked(url, "POST", "/listings-*/_refresh")
        point_in_time = {
            "pit": {
                "id": send_checked(url, "POST", "/listings-*/_search/point_in_time?keep_alive=5m")[
                    "pit_id"
                ]
            }
        }
        assert len(read_pages(url, "/_search", point_in_time)) == DOCUMENT_COUNT
        if not CONTROL:
            cluster.run_task("/listings-0/_rollover", {})
        ids_by_case["rollover"] = read_pages(url, "/_search", point_in_time)
        send_checked(url, "PUT", "/listings-2", MAPPINGS if CONTROL else None)
        ids_by_case["unmapped"] = read_pages(url, "/listings-*/_search", {})
        return (
            "; ".join(
                f"{case}: {len(ids)} hits, with {len(set(ids))} of {DOCUMENT_COUNT} documents"
                for case, ids in ids_by_case.items()
                if not len(ids) == len(set(ids)) == DOCUMENT_COUNT
            )
            or None
        )


run_reproduction(main)
