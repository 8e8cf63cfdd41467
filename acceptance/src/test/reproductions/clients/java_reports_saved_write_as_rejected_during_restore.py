"""clients-57 (C2, B2): during a restore, the Java client reports the retry of a saved write as
`Rejected`. The new `Write` that docs/client.md prescribes for that result doubles the document.

The write has a derived key, as after a restart of the application. --control retries it after the
restore.
"""

import time

import operations_support as operations
from clients_support import run_java_source

from cluster import CONTROL, run_reproduction


def main() -> str | None:
    with operations.Deployment() as deployment:
        url = deployment.form_cluster(1)[0].url

        def send_write(key_millis: int) -> str:
            arguments = [url, "listings", "-", str(key_millis), '{"price": 1500}']
            return run_java_source("CreateWithDerivedKey.java", *arguments).strip()

        operations.call_checked(url, "PUT", "/listings", {"settings": {"number_of_replicas": 0}})
        operations.write_documents(url, "listings", ((f"L{i}", {}) for i in range(20_000)))
        key_millis = time.time_ns() // 1_000_000
        print("first call:", send_write(key_millis))
        arguments = [deployment.directory / "backup", "--url", url]
        operations.run_checked("backup", *arguments)
        operations.call_checked(url, "DELETE", "/listings")
        operations.interrupt_restore(
            operations.start_command("restore", *arguments), url, "listings"
        )
        result = None if CONTROL else send_write(key_millis)
        operations.run_checked("restore", *arguments)
        print("last call:", send_write(key_millis + 1 if result == "Rejected" else key_millis))
        operations.call_checked(url, "POST", "/listings/_refresh")
        query = {"query": {"term": {"price": 1500}}}
        document_count = operations.call_checked(url, "POST", "/listings/_count", query)["count"]
        if document_count != 1:
            return f"the retry of a saved write was {result}, which gave {document_count} documents"
    return None


run_reproduction(main)
