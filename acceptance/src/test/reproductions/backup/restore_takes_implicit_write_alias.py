"""H9, B2: restoring a former index still takes the writes of a live alias whose remaining member
has no write flag.

The control gives the remaining member is_write_index: true during the switch.
"""

from operations_support import (
    Deployment,
    call_api,
    call_checked,
    read_feed,
    run_checked,
    run_command,
)

from cluster import CONTROL, run_reproduction


def main():
    with Deployment() as deployment:
        url = deployment.form_cluster(3)[0].url
        backup = deployment.directory / "backup"
        call_checked(url, "PUT", "/listings-1", {"aliases": {"listings": {"is_write_index": True}}})
        call_checked(url, "PUT", "/listings-2", {"aliases": {"listings": {}}})
        call_checked(url, "PUT", "/_feed/pricing", {"index": "listings-2"})
        run_checked("backup", backup, "--url", url)
        actions = [{"remove": {"index": "listings-1", "alias": "listings"}}]
        if CONTROL:
            actions.append(
                {"add": {"index": "listings-2", "alias": "listings", "is_write_index": True}}
            )
        call_checked(url, "POST", "/_aliases", {"actions": actions})
        call_checked(url, "DELETE", "/listings-1")
        assert call_checked(url, "PUT", "/listings/_doc/L1", {"price": 1})["_index"] == "listings-2"
        print(run_command("restore", backup, "--url", url, "--index", "listings-1"))
        status, response = call_api(url, "PUT", "/listings/_doc/L1", {"price": 2})
        event_count = len(read_feed(url, "pricing")[0])
        if response.get("_index") != "listings-2" or event_count != 2:
            return (
                f"a write through the alias got {status} from [{response.get('_index')}], "
                "expected [listings-2]; "
                f"the consumer has {event_count} events, expected 2"
            )


run_reproduction(main)
