"""operations-64 (O4, O13, B2): the restore of an older backup is interrupted, and the newer backup
is restored. Its alias is not added, because it "now names" an unfinished index that the same run
replaces. Writes to that name then create another index, and reach no consumer.

--control interrupts a restore of the newer backup instead.
"""

from operations_support import (
    Deployment,
    call_api,
    call_checked,
    finish_command,
    interrupt_restore,
    read_feed,
    run_checked,
    start_command,
    write_documents,
)

from cluster import CONTROL, run_reproduction


def main():
    with Deployment() as deployment:
        source = deployment.form_cluster(1)[0].url
        target = deployment.form_cluster(1, first_slot=1, directory_prefix="target-")[0].url
        call_checked(source, "PUT", "/listings-1", {"aliases": {"listings": {}}})
        write_documents(source, "listings", ((f"L{n}", {"price": n}) for n in range(20000)))
        older, newer = deployment.directory / "older", deployment.directory / "newer"
        run_checked("backup", older, "--url", source)
        call_checked(source, "PUT", "/listings-2", {})
        actions = [
            {"remove": {"index": "listings-1", "alias": "listings"}},
            {"add": {"index": "listings-2", "alias": "listings"}},
        ]
        call_checked(source, "POST", "/_aliases", {"actions": actions})
        call_checked(source, "PUT", "/_feed/audit", {"index": "listings"})
        run_checked("backup", newer, "--url", source)
        first = newer if CONTROL else older
        process = start_command("restore", first, "--url", target, "--threads", 1)
        interrupt_restore(process, target, "listings-2" if CONTROL else "listings-1")
        finish_command(process)
        print(run_checked("restore", newer, "--url", target))
        aliases = call_checked(target, "GET", "/_alias")
        call_checked(target, "POST", "/_feed/audit/_resume")
        status, response = call_api(target, "PUT", "/listings/_doc/N1", {"price": 1})
        event_count = len(read_feed(target, "audit")[0])
        if "listings" not in aliases["listings-2"]["aliases"] or event_count != 1:
            return (
                f"aliases after the restore: {aliases}; a write to [listings] got {status} from "
                f"index [{response.get('_index')}], and the consumer has {event_count} events"
            )


if __name__ == "__main__":
    run_reproduction(main)
