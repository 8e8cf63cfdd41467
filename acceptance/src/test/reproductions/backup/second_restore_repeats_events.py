"""J6 (B2): a second restore of one backup repeats the events that the first delivered to a sink.

--control restores it once.
"""

from operations_support import Deployment, call_checked, run_checked, write_documents

from cluster import CONTROL, run_reproduction, wait_until

RUNS_IN_CI = True
SKIP_PATH = "/_feed/audit/_resolve?action=skip"


def main():
    with Deployment() as deployment:
        url, queue_url = deployment.form_cluster(1)[0].url, deployment.start_queue(9).url
        sink = {"type": "queue", "url": queue_url, "topic": "audit"}
        call_checked(url, "PUT", "/listings", {})
        call_checked(url, "PUT", "/_feed/audit", {"index": "listings", "sink": sink})
        call_checked(url, "POST", "/_feed/audit/_pause")
        write_documents(url, "listings", [(f"L{number}", {}) for number in range(10)])
        run_checked("backup", deployment.directory / "backup", "--url", url)
        for restore_count in range(1 if CONTROL else 2):
            call_checked(url, "DELETE", "/_feed/audit")
            call_checked(url, "DELETE", "/listings")
            run_checked("restore", deployment.directory / "backup", "--url", url)
            call_checked(url, "POST", "/_feed/audit/_resume")
            if restore_count:
                wait_until(
                    lambda: SKIP_PATH in str(call_checked(url, "GET", "/_feed/audit")),
                    60,
                    "refusal",
                )
                call_checked(url, "POST", SKIP_PATH)
            wait_until(
                lambda: call_checked(url, "GET", "/_feed/audit")["lag_events"] == 0, 60, "delivery"
            )
        if (count := len(call_checked(queue_url, "GET", "/topics/audit/events")["events"])) != 10:
            return f"10 writes gave {count} events"


run_reproduction(main)
