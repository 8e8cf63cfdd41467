"""H12: a node that is cut off from the metadata leader answers from its old state, instead of the
new state or a 503.

One cut link: GET _mapping and GET of the index omit an acknowledged field or alias. An isolated
node: a write, get or search gets a 400 that only the old settings or aliases justify.
--control cuts no link.
"""

import time

from history_support import FaultCluster, try_request

from cluster import CONTROL, Network, run_reproduction, send_checked


def main():
    with FaultCluster(3) as cluster:
        network, url, failures = Network(cluster), cluster.urls[0], []
        names = [f"listings-{number}" for number in range(6)]
        for name in names:
            send_checked(
                url, "PUT", f"/{name}", {"aliases": {"both": {}} if name in names[:2] else {}}
            )
        send_checked(
            url,
            "PUT",
            "/limited",
            {"settings": {"idempotency.required": True, "max_result_window": 10}},
        )
        cluster.wait_for_green()
        rows = send_checked(url, "GET", "/_cat/nodes?format=json")
        leader = next(int(row["name"][1:]) for row in rows if row["cluster_manager"] == "*")
        index, third = next(
            (name, position)
            for name in names
            if (position := cluster.nodes.index(cluster.find_shard_leader(name))) != leader
        )
        stale = 3 - leader - third
        url, stale_url = cluster.urls[third], cluster.urls[stale]

        def apply_change(method, path, body=None):
            assert send_checked(url, method, path, body)["acknowledged"]

        if not CONTROL:
            network.set_links([(leader, stale)], network.RESETTING)
        time.sleep(5)
        stale_mapping_count = stale_alias_count = 0
        for number in range(5):
            apply_change(
                "PUT", f"/{index}/_mapping", {"properties": {f"field{number}": {"type": "keyword"}}}
            )
            status, response = try_request(stale_url, "GET", f"/{index}/_mapping")
            stale_mapping_count += status == 200 and f"field{number}" not in response[index][
                "mappings"
            ].get("properties", {})
            apply_change("PUT", f"/{index}/_alias/alias{number}")
            status, response = try_request(stale_url, "GET", f"/{index}")
            stale_alias_count += (
                status == 200 and f"alias{number}" not in response[index]["aliases"]
            )
        if stale_mapping_count:
            failures.append(
                f"GET _mapping omits the acknowledged field in {stale_mapping_count} of 5 requests"
            )
        if stale_alias_count:
            failures.append(
                f"GET of the index omits the acknowledged alias in {stale_alias_count} of 5 "
                "requests"
            )

        if not CONTROL:
            network.isolate_nodes([stale], network.RESETTING)
        time.sleep(5)
        apply_change(
            "PUT", "/limited/_settings", {"idempotency.required": False, "max_result_window": 100}
        )
        apply_change("DELETE", f"/{names[0]}/_alias/both")
        for method, path, body in [
            ("PUT", "/limited/_doc/L1?timeout=2s", {}),
            ("POST", "/limited/_search", {"size": 50}),
            ("PUT", "/both/_doc/L1?timeout=2s", {}),
            ("GET", "/both/_doc/L1?timeout=2s", None),
        ]:
            status, response = try_request(stale_url, method, path, body, timeout=40)
            if status == 400:
                failures.append(f"{method} {path} gets 400: {response['error']['reason'][:110]}")
        return "; ".join(failures) or None


run_reproduction(main)
