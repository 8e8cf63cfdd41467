"""O2: a node that is paused while it receives `PUT /{index}/_restore` deletes the running restore
when it resumes.

A TCP proxy before n0 only times the pause. The control kills n0 at that moment instead.
"""

import contextlib
import signal
import socket
import threading
import time

from operations_support import (
    Deployment,
    call_api,
    call_checked,
    finish_command,
    run_checked,
    start_command,
    write_documents,
)

from cluster import BASE_PORT, CONTROL, run_reproduction, wait_until

PROXY_PORT = BASE_PORT + 30


def forward_bytes(source, destination, node):
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 16):
            if data.startswith(b"PUT /listings/_restore"):
                node.process.send_signal(signal.SIGKILL if CONTROL else signal.SIGSTOP)
                time.sleep(0.3)
            destination.sendall(data)
    with contextlib.suppress(OSError):
        destination.shutdown(socket.SHUT_WR)


def run_proxy(listener, node):
    with contextlib.suppress(OSError):
        while True:
            inbound = listener.accept()[0]
            outbound = socket.create_connection(("127.0.0.1", BASE_PORT + node.slot))
            for pair in ((inbound, outbound), (outbound, inbound)):
                threading.Thread(target=forward_bytes, args=(*pair, node), daemon=True).start()


def main():
    with Deployment() as deployment, socket.create_server(("127.0.0.1", PROXY_PORT)) as listener:
        nodes = deployment.form_cluster(3)
        url = nodes[1].url
        write_documents(
            url, "listings", ((f"L{number}", {"price": number}) for number in range(150_000))
        )
        run_checked("backup", deployment.directory / "backup", "--url", url)
        call_checked(url, "DELETE", "/listings")
        threading.Thread(target=run_proxy, args=(listener, nodes[0]), daemon=True).start()
        restore = start_command(
            "restore",
            deployment.directory / "backup",
            "--threads",
            1,
            "--url",
            f"http://127.0.0.1:{PROXY_PORT},{url},{nodes[2].url}",
        )
        try:
            wait_until(
                lambda: call_api(url, "GET", "/listings/_doc/L1")[0] == 409, 100, "restoring index"
            )
            if not CONTROL:
                nodes[0].process.send_signal(signal.SIGCONT)
        finally:
            exit_code, output = finish_command(restore, 100)
        if exit_code != 0:
            return f"restore exited with {exit_code}: {output.splitlines()[-1]}"


run_reproduction(main)
