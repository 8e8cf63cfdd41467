"""The retry of a keyed write gets another body than the original, whose JSON holds an unpaired
surrogate.

An error reason quotes the first 256 UTF-16 units of a value, which can end inside a surrogate pair.
--control shifts the value by one character, so that the cut falls between two pairs.
"""

from cluster import CONTROL, Cluster, run_reproduction, send_checked, send_request


def main():
    with Cluster(1, memory="1500mb", cores=2) as cluster:
        url = cluster.urls[0]
        send_checked(
            url, "PUT", "/listings", {"mappings": {"properties": {"price": {"type": "long"}}}}
        )
        source = {"price": ("xx" if CONTROL else "x") + "\U0001f600" * 200}
        original, retry = (
            send_request(url, "PUT", "/listings/_doc/L1", source, {"Idempotency-Key": "edit-1"})
            for _ in range(2)
        )
    if original != retry:
        return " then ".join(ascii(body["error"]["reason"][-26:]) for _, body in (original, retry))
    return None


run_reproduction(main)
