"""An index that an earlier release created with a surrogate in a pattern fails every backup after
the upgrade (O1, O7).

It sends the first request of `cedarline backup`, because that command retries for minutes before it
fails. OLD_CEDARLINE is the earlier release. The control has a pattern without surrogates.
"""

import os

from operations_support import (
    CURRENT_EXECUTABLE,
    Deployment,
    call_api,
    call_checked,
    wait_for_green,
)

from cluster import CONTROL, run_reproduction


def main():
    with Deployment() as deployment:
        (node,) = deployment.form_cluster(1, executable=os.environ["OLD_CEDARLINE"])
        call_checked(
            node.url,
            "PUT",
            "/listings",
            {
                "settings": {
                    "number_of_replicas": 0,
                    "analysis": {
                        "char_filter": {
                            "emoji": {
                                "type": "pattern_replace",
                                "pattern": "[0-9]" if CONTROL else "[\ud800-\udfff]",
                            }
                        },
                        "analyzer": {
                            "default": {"tokenizer": "standard", "char_filter": ["emoji"]}
                        },
                    },
                }
            },
        )
        call_checked(node.url, "PUT", "/listings/_doc/1", {"title": "lamp"})
        print("before the upgrade:", call_api(node.url, "GET", "/listings/_backup")[0])
        node.stop()
        node.executable = CURRENT_EXECUTABLE
        wait_for_green([node.start()], 30)
        failures = {}
        for path in [
            "/listings/_count",
            "/listings/_backup?include_histories=false",
            "/listings",
            "/_settings",
            "/_cluster/state",
        ]:
            status, response = call_api(node.url, "GET", path)
            print(path, status, ascii(response.get("error", {}).get("reason", ""))[:170])
            if status >= 500:
                failures[path] = status
        return f"requests fail after the upgrade: {failures}" if failures else None


run_reproduction(main)
