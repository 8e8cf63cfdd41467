"""core-50 (B2, W3, H11): an alias leaves a restoring index after the restore's _references request.
The switch keeps the time 0, so a retry writes again and overwrites a later edit.

Another alias has left v1 before. One key goes to v1 and through the alias, which names v1. A proxy
times the switch. --control switches after the restore. CEDARLINE names another executable.
"""

import os
import socket
import threading

from history_support import create_uuid7, is_ambiguous
from operations_support import CURRENT_EXECUTABLE, Deployment, call_api, call_checked, run_checked

from cluster import BASE_PORT, CONTROL, run_reproduction

EXECUTABLE = os.environ.get("CEDARLINE", CURRENT_EXECUTABLE)


def start_proxy(port: int, target_port: int, on_references) -> None:
    """Calls on_references before it forwards the response of a _references request."""
    listener = socket.create_server(("127.0.0.1", port))

    def forward_bytes(source, target, pending, is_request):
        try:
            while data := source.recv(65536):
                if is_request and b"/_references" in data:
                    pending.set()
                elif not is_request and pending.is_set():
                    pending.clear()
                    on_references()
                target.sendall(data)
        except OSError:
            pass

    def accept_connections():
        while True:
            client = listener.accept()[0]
            server, pending = (
                socket.create_connection(("127.0.0.1", target_port)),
                threading.Event(),
            )
            for arguments in ((client, server, pending, True), (server, client, pending, False)):
                threading.Thread(target=forward_bytes, args=arguments, daemon=True).start()

    threading.Thread(target=accept_connections, daemon=True).start()


def main() -> str | None:
    with Deployment() as deployment:
        [source] = deployment.form_cluster(1, executable=EXECUTABLE)
        call_checked(source.url, "PUT", "/v1", {"aliases": {"listings": {}, "preview": {}}})
        call_checked(source.url, "DELETE", "/v1/_alias/preview")
        write = {"price": 1}, {"Idempotency-Key": create_uuid7()}
        call_checked(source.url, "PUT", "/v1/_doc/L1", *write)
        call_checked(source.url, "PUT", "/listings/_doc/L1", *write)
        directory = deployment.directory / "backup"
        run_checked("backup", directory, "--url", source.url, executable=EXECUTABLE)
        source.kill()
        url = deployment.form_cluster(1, 10, "new-", executable=EXECUTABLE)[0].url

        def switch_alias() -> None:
            print(call_api(url, "PUT", "/v2", {"aliases": {"listings": {"is_write_index": True}}}))

        start_proxy(BASE_PORT + 20, BASE_PORT + 10, (lambda: None) if CONTROL else switch_alias)
        proxy_url = f"http://127.0.0.1:{BASE_PORT + 20}"
        run_checked("restore", directory, "--url", proxy_url, executable=EXECUTABLE)
        if CONTROL:
            switch_alias()
        call_checked(url, "PUT", "/listings/_doc/L1", {"price": 2})
        status, retry = call_api(url, "PUT", "/listings/_doc/L1", *write)
        document = call_checked(url, "GET", "/v2/_doc/L1")["_source"]
        if not is_ambiguous((status, retry)) or document != {"price": 2}:
            return f"the retry got {status} from {retry.get('_index')}; v2 has {document}"
        return None


if __name__ == "__main__":
    run_reproduction(main)
