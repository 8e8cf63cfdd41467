"""search-41: a suggestion with the context that the document itself has finds nothing, because the
normalizer applies only at indexing. --control omits the normalizer.
"""

from connectors_support import create_index

from cluster import CONTROL, run_reproduction, send_checked, start_single_node


def main():
    with start_single_node() as cluster:
        url = cluster.urls[0]
        context = {"name": "category", "type": "category", "path": "category"}
        properties = {
            "category": {"type": "keyword", **({} if CONTROL else {"normalizer": "lowercase"})},
            "phrase": {"type": "completion", "contexts": [context]},
        }
        create_index(url, "phrases", properties)
        document = {"category": "Furniture", "phrase": "sofa"}
        send_checked(url, "PUT", "/phrases/_doc/1?refresh=true", document)
        completion = {"field": "phrase", "contexts": {"category": ["Furniture"]}}
        search = {"suggest": {"box": {"prefix": "so", "completion": completion}}}
        response = send_checked(url, "POST", "/phrases/_search", search)
        return None if response["suggest"]["box"][0]["options"] else "no option for [Furniture]"


run_reproduction(main)
