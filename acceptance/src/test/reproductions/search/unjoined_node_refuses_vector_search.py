"""R9: a node with an empty disk that has not yet joined answers `knn`, `hybrid`, `suggest` and
`percolate` searches with a final 400 that puts the cluster at feature level 2, instead of 503.

The node's peers are paused for its first seconds, which only widens the window before its join.
--control keeps the node's disk. EXECUTABLE selects another release.
"""

import os
import shutil
import signal

from operations_support import CURRENT_EXECUTABLE, Deployment, call_api, call_checked

from cluster import CONTROL, run_reproduction

PROPERTIES = {
    "vector": {"type": "knn_vector", "dimension": 2},
    "title": {"type": "text"},
    "saved": {"type": "percolator"},
}
KNN = {"knn": {"vector": {"vector": [0, 0], "k": 1}}}
SEARCHES = {
    "match": {"query": {"match": {"title": "lamp"}}},
    "knn": {"query": KNN},
    "hybrid": {"query": {"hybrid": {"queries": [KNN, {"match": {"title": "lamp"}}]}}},
    "suggest": {"suggest": {"spelling": {"text": "lanp", "term": {"field": "title"}}}},
    "percolate": {"query": {"percolate": {"field": "saved", "document": {"title": "lamp"}}}},
}


def main():
    with Deployment() as deployment:
        executable = os.environ.get("EXECUTABLE", CURRENT_EXECUTABLE)
        node, *peers = deployment.form_cluster(3, executable=executable)
        definition = {"settings": {"knn": True}, "mappings": {"properties": PROPERTIES}}
        call_checked(node.url, "PUT", "/listings", definition)
        for body in SEARCHES.values():
            call_checked(node.url, "POST", "/listings/_search", body)
        node.kill()
        if not CONTROL:
            shutil.rmtree(node.data_directory)
        for peer in peers:
            peer.process.send_signal(signal.SIGSTOP)
        node.start().wait_for_port()
        answers = {
            name: call_api(node.url, "POST", "/listings/_search", body)
            for name, body in SEARCHES.items()
        }
        print({name: status for name, (status, _) in answers.items()})
        if refused := [name for name, (status, _) in answers.items() if status == 400]:
            return f"{refused} get 400: {answers[refused[0]][1]['error']['reason']}"


run_reproduction(main)
