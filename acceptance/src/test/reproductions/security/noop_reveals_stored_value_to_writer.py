"""limits-5 (A3): a credential without the role read tells a right guess of a stored value from a
wrong one, by the result of an update.

--control turns detect_noop off.
"""

from limits_support import SecureClient

from cluster import CONTROL, Cluster, run_reproduction

RUNS_IN_CI = True


def main() -> str | None:
    with Cluster(1, memory="2gb", cores=2, options=["--secure"]) as cluster:
        client = SecureClient(cluster)
        client.send_request(client.admin, "PUT", "/listings/_doc/1", {"reserve_price": 20})
        writer = client.create_api_key("writer", roles=["write"])

        def guess_price(price: int) -> tuple[int, str | None]:
            body = {"doc": {"reserve_price": price}, "detect_noop": not CONTROL}
            status, response = client.send_request(writer, "POST", "/listings/_update/1", body)
            return status, response.get("result")

        right, wrong = guess_price(20), guess_price(21)
        return f"a right guess is {right}, a wrong one {wrong}" if right != wrong else None


run_reproduction(main)
