"""J6 (B2, X9): a restored consumer lacks the events that it had not received, and reports no gap.

--control receives and commits the events before the backup.
"""

from operations_support import (
    CURRENT_EXECUTABLE,
    Deployment,
    call_checked,
    read_feed,
    run_checked,
    write_documents,
)

from cluster import CONTROL, run_reproduction

RUNS_IN_CI = True


def main(source_executable=CURRENT_EXECUTABLE):
    with Deployment() as deployment:
        source = deployment.form_cluster(1, executable=source_executable)[0].url
        target = deployment.form_cluster(1, first_slot=1, directory_prefix="target-")[0].url
        call_checked(source, "PUT", "/listings", {})
        call_checked(source, "PUT", "/_feed/audit", {"index": "listings"})
        write_documents(source, "listings", [(f"L{number}", {}) for number in range(10)])
        events = read_feed(source, "audit", commits=True)[0] if CONTROL else []
        run_checked(
            "backup", deployment.directory / "backup", "--url", source, executable=source_executable
        )
        run_checked("restore", deployment.directory / "backup", "--url", target)
        call_checked(target, "POST", "/_feed/audit/_resume")
        status = call_checked(target, "GET", "/_feed/audit")
        if status["state"] != "running" or status["last_error"]:
            return None
        if status.get("former_uuids"):
            call_checked(target, "POST", "/_feed/audit/_resolve?action=replay")
        events += read_feed(target, "audit")[0]
        if len(events) < 10:
            return f"the consumer is running and caught_up with {len(events)} of 10 events"


if __name__ == "__main__":
    run_reproduction(main)
