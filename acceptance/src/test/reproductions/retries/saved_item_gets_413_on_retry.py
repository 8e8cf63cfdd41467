"""A saved keyed bulk item gets a final 413 when its bulk is sent again (W3; docs/api.md,
"Idempotency").

No fault is injected. Each item has its own idempotency_key.
Case "sources": 12 updates of 1 MB documents with _source=true. The later items get the documented
413, and are saved by a second request. The whole bulk is then replayed, as after a restart of the
client.
Case "identical": the same bulk is sent twice, byte for byte.
Case "settings": a saved write is retried after its index got stricter mappings and limits. With
--control, the documents have 100 KB, so that no limit is reached.
"""

from leads_support import read_events, send_bulk

from cluster import CONTROL, Cluster, run_reproduction, send_checked, send_request

RUNS_IN_CI = True
DOCUMENT_BYTES = 100_000 if CONTROL else 1_000_000


def create_update(document_id, key, **fields):
    return [
        {"update": {"_id": document_id, "idempotency_key": key}},
        {"doc": {"edit": key}, **fields},
    ]


def main():
    with Cluster(1, memory="3gb", cores=2) as cluster:
        url, violations = cluster.urls[0], []
        send_checked(
            url,
            "PUT",
            "/listings",
            {"settings": {"number_of_shards": 1}, "mappings": {"dynamic": False}},
        )
        for number in range(12):
            send_checked(url, "PUT", f"/listings/_doc/L{number}", {"text": "x" * DOCUMENT_BYTES})
        send_checked(url, "PUT", "/_feed/pricing", {"index": "listings"})

        def send_items(items):
            statuses = (
                [result["status"] for result in send_bulk(url, "/listings/_bulk", sum(items, []))]
                if items
                else []
            )
            print(statuses)
            return statuses

        def check_retry(case, items):
            saved_keys = {event["idempotency_key"] for event in read_events(url, "pricing")}
            keys = [item[0]["update"]["idempotency_key"] for item in items]
            if refused := {
                key: status
                for key, status in zip(keys, send_items(items), strict=False)
                if status >= 400 and key in saved_keys
            }:
                violations.append(f"{case}: items that are in the feed get {refused}")

        items = [
            create_update(f"L{number}", f"source-{number}", _source=True) for number in range(12)
        ]
        send_items(
            [item for item, status in zip(items, send_items(items), strict=False) if status == 413]
        )
        check_retry("sources", items)

        items = [
            create_update("L0", f"first-{number}", _source=number >= 9) for number in range(18)
        ] + [create_update("L1", "second")]
        send_items(items)
        check_retry("identical", items)

        send_checked(url, "PUT", "/orders", {"mappings": {"dynamic": False}})
        request = (
            url,
            "PUT",
            "/orders/_doc/1",
            {"total": "text", "a": {"b": {"c": 1}}},
            {"Idempotency-Key": "order-1"},
        )
        original = send_request(*request)
        for path, body in [
            ("_mapping", {"dynamic": "strict"}),
            ("_mapping", {"properties": {"total": {"type": "long"}}}),
            ("_settings", {"mapping.total_fields.limit": 1}),
            ("_settings", {"idempotency.required": True}),
        ]:
            send_checked(url, "PUT", f"/orders/{path}", body)
            if (retry := send_request(*request)) != original:
                violations.append(
                    f"settings: after {body}, the retry gets {retry[0]} instead of {original[0]}"
                )
        return "; ".join(violations) or None


run_reproduction(main)
