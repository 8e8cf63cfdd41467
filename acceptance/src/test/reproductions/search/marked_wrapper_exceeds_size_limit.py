"""search-101: a `wrapper` of 0.4 MB with the date format YYYY gets a 400 for exceeding 1 MiB,
because the coordinator encodes it again, with 12 bytes for each emoji.

--control uses the format yyyy. --executable=PATH runs another build.
"""

import base64
import json
import sys

from operations_support import CURRENT_EXECUTABLE, Deployment, call_api, call_checked

from cluster import CONTROL, run_reproduction

OPTIONS = dict(argument.split("=", 1) for argument in sys.argv[1:] if "=" in argument)


def main():
    with Deployment() as deployment:
        executable = OPTIONS.get("--executable", CURRENT_EXECUTABLE)
        url = deployment.form_cluster(1, executable=executable)[0].url
        call_checked(url, "PUT", "/listings/_doc/L1?refresh=true", {"at": "2021-06-01", "tag": "a"})
        clauses = [
            {"range": {"at": {"gte": "2021", "format": "yyyy" if CONTROL else "YYYY"}}},
            {"terms": {"tag": ["a"] + ["\U0001f600" * 20 + str(number) for number in range(5000)]}},
        ]
        query = json.dumps({"bool": {"filter": clauses}}, ensure_ascii=False).encode()
        body = {"query": {"wrapper": {"query": base64.b64encode(query).decode()}}}
        status, response = call_api(url, "POST", "/listings/_count", body)
        if status != 200:
            return f"a wrapper of {len(query)} bytes gets {status}: {response['error']['reason']}"
        return None if response["count"] == 1 else f"the count is {response['count']}, not 1"


run_reproduction(main)
