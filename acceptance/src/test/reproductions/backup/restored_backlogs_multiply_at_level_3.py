"""operations-44 (O2): at feature level 3, a restore logs one copy of a backlog for each consumer,
so it needs several times the source's disk space.

--control runs at the newest level.
"""

from operations_support import Deployment, call_checked, run_checked, write_documents
from third_level_support import form_upgraded_cluster

from cluster import run_reproduction

CONSUMER_COUNT = 6
SOURCE_BYTES = 10_000
# 1,000 documents, and 5,000 events of which 4,000 also have `before`.
ONE_COPY_MIB = (1000 + 5000 + 4000) * SOURCE_BYTES >> 20


def measure_log_mib(node):
    return sum(path.stat().st_size for path in node.data_directory.glob("log/segments/*")) >> 20


def main():
    with Deployment() as deployment:
        (node,) = form_upgraded_cluster(deployment, 1)
        definition = {"settings": {"number_of_shards": 2}, "mappings": {"dynamic": False}}
        call_checked(node.url, "PUT", "/listings", definition)
        for number in range(CONSUMER_COUNT):
            call_checked(node.url, "PUT", f"/_feed/consumer{number}", {"index": "listings"})
        for price in range(5):
            source = {"price": price, "text": "x" * SOURCE_BYTES}
            write_documents(node.url, "listings", ((f"L{n}", source) for n in range(1000)), 200)
        run_checked("backup", deployment.directory / "backup", "--url", node.url)
        node.stop()
        (target,) = form_upgraded_cluster(deployment, 1, first_slot=1, directory_prefix="new-")
        run_checked("restore", deployment.directory / "backup", "--url", target.url)
        target.stop()
        restored_mib = measure_log_mib(target)
        summary = f"the restored log has {restored_mib} MiB, but one copy has {ONE_COPY_MIB} MiB"
        return summary if restored_mib > 2 * ONE_COPY_MIB else None


run_reproduction(main)
