"""A cluster of 596f9e9 that already holds the triggers of limits-1, limits-2 and limits-4 works
after the upgrade.
"""

import os
import time

import operations_support
from operations_support import (
    CURRENT_EXECUTABLE,
    Deployment,
    call_api,
    call_checked,
    wait_for_green,
)

from cluster import NETWORK_ERRORS, run_reproduction, wait_until

operations_support.SERVER_JAVA_OPTIONS += " -Xmx1500m"
PATTERN = "\ud83d[\ude00-\ude4f]"


def try_request(url, method, path, body=None):
    try:
        status, response = call_api(url, method, path, body, timeout=30)
    except NETWORK_ERRORS as error:
        status, response = None, repr(error)
    print(method, path, status, ascii(response)[:230])
    return status, response


def restart_nodes(nodes, executable):
    for node in nodes:
        node.kill()
    for node in nodes:
        node.executable = executable
        node.start()
    wait_for_green(nodes) if len(nodes) > 1 else nodes[0].wait_for_port()


def main():
    released = os.environ["PREVIOUS_CEDARLINE"]
    with Deployment() as deployment:
        nodes = deployment.form_cluster(3, executable=released)
        url = nodes[0].url
        call_checked(url, "PUT", "/listings/_doc/1", {"title": "lamp"})
        call_checked(
            url,
            "PUT",
            "/pages",
            {
                "settings": {
                    "analysis": {
                        "analyzer": {
                            "default": {"char_filter": "html_strip", "tokenizer": "standard"}
                        }
                    }
                }
            },
        )
        try_request(
            url,
            "PUT",
            "/listings/_mapping?timeout=3s",
            {
                "dynamic_templates": [
                    {"t": {"match_pattern": "regex", "match": PATTERN, "mapping": {}}}
                ]
            },
        )
        call_checked(url, "PUT", "/pages/_doc/1", {"text": "<?" * 400_000 + " oak"})
        try_request(
            url,
            "PUT",
            "/drafts?timeout=5s",
            {
                "settings": {
                    "analysis": {
                        "char_filter": {"f": {"type": "pattern_replace", "pattern": PATTERN}}
                    }
                }
            },
        )
        time.sleep(4)
        print("running before the upgrade:", [node.is_running() for node in nodes])
        restart_nodes(nodes, CURRENT_EXECUTABLE)
        assert (
            try_request(url, "POST", "/pages/_count", {"query": {"match": {"text": "oak"}}})[1][
                "count"
            ]
            == 1
        )
        assert try_request(url, "GET", "/listings/_doc/1")[0] == 200
        for method, path, body in [
            ("GET", "/listings/_count", None),
            ("GET", "/listings/_search?scroll=1m", None),
            ("PUT", "/drafts/_doc/1", {"a": 1}),
        ]:
            assert try_request(url, method, path, body)[0] == 400
        assert try_request(url, "POST", "/drafts/_analyze", {"text": "a"})[0] == 400
        assert try_request(url, "GET", "/listings/_doc/1?stored_fields=title")[0] == 400
        assert try_request(url, "DELETE", "/drafts")[1]["acknowledged"]
        assert (
            try_request(
                url, "POST", "/listings/_rollover", {"mappings": {"dynamic_templates": []}}
            )[0]
            < 300
        )
        wait_until(
            lambda: (
                call_api(url, "POST", "/listings/_count", {"query": {"match": {"title": "lamp"}}})[
                    1
                ].get("count")
                == 1
            ),
            60,
            "hit",
        )
    with Deployment() as deployment:
        nodes = deployment.form_cluster(1, executable=released)
        url = nodes[0].url
        call_checked(url, "PUT", "/listings/_doc/1", {"title": "lamp"})
        try_request(
            url,
            "POST",
            "/_aliases?timeout=8s",
            {
                "actions": [
                    {"remove": {"index": "listings", "alias": letter * 7_000_000}}
                    for letter in "abc"
                ]
            },
        )
        assert try_request(url, "PUT", "/before?timeout=3s")[0] != 200
        restart_nodes(nodes, CURRENT_EXECUTABLE)
        assert try_request(url, "PUT", "/after")[0] == 200


run_reproduction(main)
