"""Idempotency keys for opensearch-py: OpenSearch(hosts, transport_class=IdempotentTransport)."""

import re
import time
import uuid
from collections.abc import Mapping
from contextvars import ContextVar
from typing import Any

from opensearchpy import Connection, Transport, TransportError

_KEY_HEADER = "idempotency-key"
_BULK_PATH = re.compile(r"/?([^/?]+/)?_bulk/?(\?|$)")
_OUTCOME_UNKNOWN = {
    "type": "outcome_unknown_exception",
    "reason": "a resend got status 429, but an earlier attempt may have been applied",
}

# Whether an attempt of this thread's current request has failed.
_is_resent: ContextVar[bool] = ContextVar("is_resent")


def generate_key() -> str:
    """Return a UUIDv7: the time and version replace the start of a random UUID."""
    epoch_millis = time.time_ns() // 1_000_000
    return str(uuid.UUID(f"{epoch_millis:012x}7{uuid.uuid4().hex[13:]}"))


def _mark_unknown_outcomes(response: dict[str, Any]) -> None:
    actions = response.get("items")
    if not isinstance(actions, list):
        return
    for action in actions:
        for item in action.values():
            if item.get("status") == 429:
                item.update(status=504, error=dict(_OUTCOME_UNKNOWN))


class IdempotentTransport(Transport):
    """Gives each request without a key its own dated key, which its resends keep.

    The bulk helpers follow status 429 with a new request, under a new key. That could write twice
    if an earlier attempt was applied, so the 429 of a resend becomes a 504.
    """

    def perform_request(
        self,
        method: str,
        url: str,
        *args: Any,
        headers: Mapping[str, str] | None = None,
        **kwargs: Any,
    ) -> Any:
        keyed_headers = dict(headers or {})
        client_headers = self.kwargs.get("headers") or {}
        if _KEY_HEADER not in map(str.lower, [*client_headers, *keyed_headers]):
            keyed_headers[_KEY_HEADER] = generate_key()
        kwargs["headers"] = keyed_headers
        _is_resent.set(False)
        try:
            response = super().perform_request(method, url, *args, **kwargs)
        except TransportError as error:
            if _is_resent.get() and error.status_code == 429:
                details = {"error": _OUTCOME_UNKNOWN["reason"]}
                raise TransportError(504, _OUTCOME_UNKNOWN["type"], details) from error
            raise
        if _is_resent.get() and _BULK_PATH.match(url) and isinstance(response, dict):
            _mark_unknown_outcomes(response)
        return response

    def mark_dead(self, connection: Connection) -> None:
        _is_resent.set(True)
        super().mark_dead(connection)
