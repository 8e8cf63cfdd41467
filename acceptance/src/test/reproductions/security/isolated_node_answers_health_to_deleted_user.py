"""J38 (A5): a node that missed a user's deletion and reaches no other node answers that user's
request for health with 200, its status and its counts.

--control deletes the user while that node runs.
"""

from isolated_node_accepts_deleted_user import main

from cluster import run_reproduction

run_reproduction(lambda: main(refused_paths=["/_cluster/health"]))
