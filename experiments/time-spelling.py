#!/usr/bin/env python3
"""Loads titles with Zipf-like words into an empty server, and times corrections of their typos.

Usage: time-spelling.py PORT PID LISTING_COUNT, for Cedarline or OpenSearch.
"""

import os
import sys
from pathlib import Path
from random import Random

from opensearchpy import OpenSearch, helpers

PORT, PID, LISTING_COUNT = map(int, sys.argv[1:])
SEARCH_COUNT = 300
CLIENT = OpenSearch(f"http://127.0.0.1:{PORT}", timeout=60)
INDEX = f"spelling-{LISTING_COUNT}"
RANDOM = Random(1)
SYLLABLES = [consonant + vowel for consonant in "bcdfghklmnprstvz" for vowel in "aeiou"]
WORDS = [
    "".join(RANDOM.choices(SYLLABLES, k=RANDOM.randint(2, 5))) for _ in range(200_000)
]


def read_cpu_seconds() -> float:
    fields = Path(f"/proc/{PID}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def load_titles() -> list[list[str]]:
    analyzer = {"tokenizer": "standard", "filter": ["shingle"]}
    title = {"type": "text", "fields": {"grams": {"type": "text", "analyzer": "grams"}}}
    settings = {"number_of_shards": 4, "analysis": {"analyzer": {"grams": analyzer}}}
    CLIENT.indices.create(
        index=INDEX,
        body={
            "settings": settings | {"number_of_replicas": 0},
            "mappings": {"properties": {"title": title}},
        },
    )
    titles = [
        [WORDS[int(len(WORDS) ** RANDOM.random()) - 1] for _ in range(6)]
        for _ in range(LISTING_COUNT)
    ]
    actions = ({"_index": INDEX, "title": " ".join(words)} for words in titles)
    helpers.bulk(CLIENT, actions, chunk_size=5000, max_retries=9)
    CLIENT.indices.refresh(index=INDEX)
    return titles


def time_suggester(
    name: str, options: dict[str, object], titles: list[list[str]]
) -> None:
    start_seconds = read_cpu_seconds()
    found_count = 0
    for words in RANDOM.sample(titles, SEARCH_COUNT):
        offset = RANDOM.randrange(1, len(words[1]))
        typo = words[1][:offset] + "x" + words[1][offset + 1 :]
        body = {
            "suggest": {"text": f"{words[0]} {typo} {words[2]}", "s": {name: options}}
        }
        entries = CLIENT.search(index=INDEX, body=body, request_cache="false")[
            "suggest"
        ]["s"]
        expected = words[1] if name == "term" else " ".join(words[:3])
        found_count += any(
            option["text"] == expected
            for entry in entries
            for option in entry["options"]
        )
    millis = 1000 * (read_cpu_seconds() - start_seconds) / SEARCH_COUNT
    print(
        f"{name}: {millis:.2f} ms of CPU, original offered {found_count / SEARCH_COUNT:.0%}"
    )


def main() -> None:
    titles = load_titles()
    for _ in range(5):
        time_suggester("term", {"field": "title"}, titles)
        time_suggester(
            "phrase",
            {"field": "title.grams", "direct_generator": [{"field": "title"}]},
            titles,
        )


if __name__ == "__main__":
    main()
