"""J35 (W14): in an index with thousands of fields, a bulk with a new field in each document
times out, because each document builds the whole schema. --control starts without the fields.
"""

from limits_support import encode_bulk

from cluster import CONTROL, Cluster, run_reproduction, send_checked

TEXT_FIELD = {"type": "text", "fields": {"keyword": {"type": "keyword", "ignore_above": 256}}}
TEXT_FIELD_COUNT, BULK_SIZE = 4_800, 390


def main() -> str | None:
    fields = {f"text_{number}": TEXT_FIELD for number in range(0 if CONTROL else TEXT_FIELD_COUNT)}
    with Cluster(1, memory="3gb", cores=2) as cluster:
        url = cluster.urls[0]
        settings = {"number_of_shards": 1, "mapping.total_fields.limit": 10_000}
        definition = {"settings": settings, "mappings": {"properties": fields}}
        send_checked(url, "PUT", "/listings", definition)
        body = encode_bulk((number, {f"bulk_{number}": 1}) for number in range(BULK_SIZE))
        items = send_checked(url, "POST", "/listings/_bulk", body)["items"]
    failure_count = sum("error" in item["index"] for item in items)
    return f"{failure_count} of {BULK_SIZE} documents were not saved" if failure_count else None


run_reproduction(main)
