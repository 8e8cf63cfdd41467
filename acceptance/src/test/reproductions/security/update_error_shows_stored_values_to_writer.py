"""A credential with only the role write reads stored values from the error of a refused _update
(A3).

The documents stay unchanged, and no feed event records the read. The control sends updates that are
valid.
"""

import json

from limits_support import SecureClient

from cluster import CONTROL, Cluster, run_reproduction

RUNS_IN_CI = True
LATITUDE, PHONE_NUMBER = 52.123456, "call 030-5550123"


def main():
    with Cluster(1, memory="2gb", cores=2, options=["--secure"]) as cluster:
        client = SecureClient(cluster)
        for path, body in [
            (
                "/listings",
                {
                    "mappings": {
                        "dynamic": False,
                        "properties": {"seller_location": {"type": "geo_point"}},
                    }
                },
            ),
            ("/listings/_doc/1", {"seller_location": {"lat": LATITUDE, "lon": 13.654321}}),
            ("/listings/_doc/2", {"phone": PHONE_NUMBER}),
            ("/listings/_mapping", {"properties": {"phone": {"type": "long"}}}),
        ]:
            status, response = client.send_request(client.admin, "PUT", path, body)
            if status >= 300:
                raise RuntimeError(f"PUT {path}: {status} {response}")
        writer = client.create_api_key("writer", roles=["write"])
        if (status := client.send_request(writer, "GET", "/listings/_doc/1")[0]) != 403:
            raise RuntimeError(f"expected status 403 for a get with the role write, got {status}")
        failed_names = []
        for name, document_id, update, stored_value in [
            ("geo_point", 1, {"seller_location": {"lon": 13} if CONTROL else {"x": 1}}, LATITUDE),
            ("field_mapped_later", 2, {"phone": 1} if CONTROL else {}, PHONE_NUMBER),
        ]:
            status, response = client.send_request(
                writer, "POST", f"/listings/_update/{document_id}", {"doc": update}
            )
            print(name, status, response.get("error", {}).get("reason"))
            if str(stored_value) in json.dumps(response):
                failed_names.append(name)
        return (
            f"the role write received stored values in the cases {failed_names}"
            if failed_names
            else None
        )


run_reproduction(main)
