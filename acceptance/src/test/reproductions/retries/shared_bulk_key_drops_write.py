"""J2 (W1): with one Idempotency-Key header on two different bulks, a repeated item gets a 2xx and
is not written.

--control gives each bulk its own key.
"""

from history_support import FaultCluster, encode_ndjson, read_feed

from cluster import CONTROL, run_reproduction, send_checked, send_request

RUNS_IN_CI = True


def main():
    with FaultCluster(1) as cluster:
        url = cluster.urls[0]
        send_checked(url, "PUT", "/listings")
        send_checked(url, "PUT", "/_feed/audit", {"index": "listings"})

        def send_bulk(key, other_id):
            body = encode_ndjson(
                [
                    {"index": {"_id": "L1"}},
                    {"price": 10},
                    {"index": {"_id": other_id}},
                    {"price": 1},
                ]
            )
            status, response = send_request(
                url, "POST", "/listings/_bulk", body, {"Idempotency-Key": key}
            )
            assert status == 200, response
            return response["items"][0]["index"]

        original = send_bulk("import", "A")
        assert original["status"] == 201
        send_checked(url, "PUT", "/listings/_doc/L1", {"price": 20})
        item = send_bulk("import-2" if CONTROL else "import", "B")
        status = item["status"]
        if status >= 300 and (status, item["error"].get("earlier_result")) != (422, original):
            return f"the refusal lacks the earlier result: {item}"
        price = send_checked(url, "GET", "/listings/_doc/L1")["_source"]["price"]
        prices = [
            event["after"]["price"] for event in read_feed(url, "audit")[0] if event["id"] == "L1"
        ]
        if status < 300 and prices != [10, 20, 10]:
            return (
                f"the write of price 10 got {status}, but the stored price is {price} and the "
                f"feed has {prices}"
            )


run_reproduction(main)
