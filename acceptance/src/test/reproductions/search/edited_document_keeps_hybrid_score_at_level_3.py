"""L16 (S7): edited_document_keeps_hybrid_score.py at feature level 3.

--control runs that script's control at the newest level.
"""

from edited_document_keeps_hybrid_score import search_during_edits
from operations_support import Deployment
from third_level_support import form_upgraded_cluster

from cluster import run_reproduction


def main():
    with Deployment() as deployment:
        return search_during_edits(form_upgraded_cluster(deployment, 1)[0].url)


run_reproduction(main)
