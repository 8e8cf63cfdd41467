"""S51 and S52: pages by relevance agree, whichever node receives them.

The search analyzer has the synonyms "tv, television set", and a match_bool_prefix searches for
"tv". Nothing is written, and each page goes to the next node. Each match must be on exactly one
page. With --control, the synonym is the single word "television".
"""

from paging_support import NODE_COUNT, check_pages, load_index_with_epoch

from cluster import CONTROL, Cluster, run_reproduction

SYNONYMS = "tv, television" if CONTROL else "tv, television set"
ANALYSIS = {
    "filter": {"synonyms": {"type": "synonym_graph", "synonyms": [SYNONYMS]}},
    "analyzer": {"search": {"tokenizer": "standard", "filter": ["lowercase", "synonyms"]}},
}
PROPERTIES = {"title": {"type": "text", "analyzer": "standard", "search_analyzer": "search"}}
OTHER_WORDS = "settee setter setup setting settle setback sets setsquare setlist settler".split()


def create_sources():
    titles = ["television set" + " old" * (number % 5) for number in range(100)]
    titles += [f"garden {word}" for word in OTHER_WORDS]
    titles += ["oak table"] * 200
    return {str(number): {"title": title} for number, title in enumerate(titles)}


def main():
    with Cluster(NODE_COUNT, memory="3gb", cores=4) as cluster:
        load_index_with_epoch(cluster, PROPERTIES, create_sources(), {"analysis": ANALYSIS})
        return check_pages(cluster, {"query": {"match_bool_prefix": {"title": "tv"}}})


if __name__ == "__main__":
    run_reproduction(main)
