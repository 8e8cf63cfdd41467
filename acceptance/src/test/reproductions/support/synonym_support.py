"""An index definition with many search synonyms, and the release under test."""

import os

from operations_support import CURRENT_EXECUTABLE

EXECUTABLE = os.environ.get("EXECUTABLE", CURRENT_EXECUTABLE)


def create_rules(rule_count):
    """Each rule has about 57 characters."""
    return [
        f"productword{each}, alternative{each}, otherspelling{each}" for each in range(rule_count)
    ]


def create_definition(rule_count, shard_count, dynamic=True):
    analysis = {
        "filter": {"catalog": {"type": "synonym_graph", "synonyms": create_rules(rule_count)}},
        "analyzer": {"search": {"tokenizer": "standard", "filter": ["lowercase", "catalog"]}},
    }
    properties = {
        "title": {"type": "text", "analyzer": "standard", "search_analyzer": "search"},
        "seller": {"type": "integer"},
        "hidden": {"type": "boolean"},
    }
    return {
        "settings": {
            "number_of_shards": shard_count,
            "number_of_replicas": 0,
            "analysis": analysis,
        },
        "mappings": {"dynamic": dynamic, "properties": properties},
    }
