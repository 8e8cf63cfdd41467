"""discovery-11, discovery-12 and reports-5 (S75): listings at the limits of a document's depth,
values and size get their alerts, although a search has the same limits as one of them.

--control writes small listings.
"""

from alerts_support import collect_alerts

from cluster import CONTROL, run_reproduction

RUNS_IN_CI = True


def nest_value(value, level_count: int, wrap):
    for _ in range(1 if CONTROL else level_count):
        value = wrap(value)
    return value


def main() -> str | None:
    fields_by_id = {
        "objects": {"extra": nest_value("value", 99, lambda child: {"child": child})},
        "arrays": {"title": nest_value("lamp", 99, lambda child: [child])},
        "values": {"extra": {"numbers": [1] * (1 if CONTROL else 249_985)}},
        "bytes": {"extra": {"text": "a" * (1 if CONTROL else (4 << 20) - 70)}},
    }
    alerts, error = collect_alerts(
        [
            (listing_id, {"title": "lamp", "price": price} | fields)
            for listing_id, fields in fields_by_id.items()
            for price in (9, "8", [7])
        ]
    )
    if error:
        return f"the program exits at both starts, with the alerts {alerts}: {error}"
    expected = sorted(
        (listing_id, reason)
        for listing_id in fields_by_id
        for reason in ("new_match", "price_drop", "price_drop")
    )
    return None if sorted(alerts) == expected else f"the alerts are {alerts}"


if __name__ == "__main__":
    run_reproduction(main)
