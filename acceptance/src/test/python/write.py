"""Usage: write.py URL INDEX OPERATION USES_HOOK. OfficialClientRetryIT describes the operations."""

import contextlib
import sys

from cedarline_idempotency import IdempotentTransport
from opensearchpy import OpenSearch, Transport, helpers


def run_operation(client: OpenSearch, index: str, operation: str) -> None:
    document = {"title": "Lamp"}
    if operation == "BULK":
        for _, failure in helpers.streaming_bulk(
            client,
            [document] * 4,
            index=index,
            chunk_size=2,
            max_retries=1,
            initial_backoff=0,
            raise_on_error=False,
            raise_on_exception=False,
            yield_ok=False,
        ):
            print("failed", failure["index"]["status"])
    else:
        headers = {"Idempotency-Key": "own"} if operation == "INDEX_WITH_KEY" else {}
        client.index(index=index, body=document, headers=headers)


def main() -> None:
    url, index, operation, uses_hook = sys.argv[1:]
    transport_class = IdempotentTransport if uses_hook == "true" else Transport
    headers = {"Idempotency-Key": "own"} if operation == "INDEX_WITH_CLIENT_KEY" else {}
    client = OpenSearch(url, transport_class=transport_class, headers=headers)
    with contextlib.closing(client):
        run_operation(client, index, operation)


if __name__ == "__main__":
    main()
