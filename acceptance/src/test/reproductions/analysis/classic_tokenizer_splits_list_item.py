"""The classic tokenizer splits every 128th part number of a list with non-ASCII delimiters, so a
search misses it (S4).

Each part number, such as "AB-1127", has one hyphen, so the text has no chain of words. The control
delimits with ", ".
"""

from cluster import CONTROL, Cluster, run_reproduction, send_checked

DELIMITERS = {
    "ideographic_comma": "\u3001",
    "ideographic_space": "\u3000",
    "no_break_space": "\u00a0",
    "bullet": "\u2022",
}
PART_NUMBERS = [f"AB-{number}" for number in range(1000, 1200)]


def main():
    with Cluster(1, memory="2gb", cores=2) as cluster:
        url = cluster.urls[0]
        send_checked(
            url,
            "PUT",
            "/listings",
            {
                "settings": {
                    "analysis": {
                        "analyzer": {"parts": {"tokenizer": "classic", "filter": ["lowercase"]}}
                    }
                },
                "mappings": {"properties": {"models": {"type": "text", "analyzer": "parts"}}},
            },
        )
        for name, delimiter in DELIMITERS.items():
            send_checked(
                url,
                "PUT",
                f"/listings/_doc/{name}?refresh=true",
                {"models": (", " if CONTROL else delimiter).join(PART_NUMBERS)},
            )
        misses = {}
        for part_number in PART_NUMBERS:
            hits = send_checked(
                url, "POST", "/listings/_search", {"query": {"match": {"models": part_number}}}
            )["hits"]["hits"]
            if missing_ids := sorted(set(DELIMITERS) - {hit["_id"] for hit in hits}):
                misses[part_number] = missing_ids
        return f"searches miss documents that contain the part number: {misses}" if misses else None


run_reproduction(main)
