"""C2: the Java client returns Rejected for a write that is saved and in the feed.

The response to a write through an alias is lost. Before the resend, an operator adds a second index
to the alias, so the resend gets 400 "no write index is defined". --control only loses the response.
"""

from clients_support import read_feed, run_java_source, start_http_proxy

from cluster import BASE_PORT, CONTROL, Cluster, run_reproduction, send_checked

RUNS_IN_CI = True


def main():
    with Cluster(3, memory="3gb", cores=3) as cluster:
        url, lost_paths = cluster.urls[0], []
        send_checked(url, "PUT", "/listings-1", {"aliases": {"listings": {}}})
        send_checked(url, "PUT", "/listings-2", {})
        send_checked(url, "PUT", "/_feed/audit", {"index": "listings-1"})

        def lose_first_response(_, path):
            if lost_paths:
                return True
            lost_paths.append(path)
            if not CONTROL:
                send_checked(
                    url,
                    "POST",
                    "/_aliases",
                    {"actions": [{"add": {"index": "listings-2", "alias": "listings"}}]},
                )
            return False

        result = run_java_source(
            "SingleWrite.java",
            start_http_proxy(BASE_PORT + 90, url, lose_first_response),
            "listings",
        ).strip()
        event_count = len(read_feed(url, "audit"))
        print(result)
        if event_count and not result.startswith(("Saved", "Unknown")):
            return (
                f"the feed has {event_count} event of the write, but the result is "
                f"{result.split('[')[0]}"
            )


run_reproduction(main)
