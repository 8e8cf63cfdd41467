"""W23, O4: after an interrupted restore is repeated as the manual says, the advised repetition of a
by-query task gets a 404 for an index that exists, and finishes neither index.

The task covers two indices, and is running at the backup. `restore` is killed once the first index
is open, and is run again with `--index` for the second. A proxy kills it just before its last
request, which lasts until a large index is searchable. --control does not interrupt it.
"""

import http.server
import threading

from by_query_support import count_documents, create_index, is_refused_after_restore
from operations_support import Deployment, call_api, finish_command, run_checked, start_command
from writes_support import index_documents

from cluster import BASE_PORT, CONTROL, create_connection, run_reproduction

INDICES = ["listings-1", "listings-2"]
QUERY = {"term": {"seller": 42}}
PROXY_PORT = BASE_PORT + 90


def delete_listings(url, parameters=""):
    path = f"/listings-*/_delete_by_query?{parameters}"
    return call_api(url, "POST", path, {"query": QUERY}, {"Idempotency-Key": "ban-seller-42"})


def interrupt_restore_before_last_index(url, directory):
    finish_paths = set()

    class Handler(http.server.BaseHTTPRequestHandler):
        def forward_request(self):
            if self.path.endswith("/_finish"):
                finish_paths.add(self.path)
            if len(finish_paths) == len(INDICES):
                process.kill()
                return
            body = self.rfile.read(int(self.headers.get("Content-Length", 0))) or None
            connection = create_connection(url)
            connection.request(self.command, self.path, body, {"Content-Type": "application/json"})
            response = connection.getresponse()
            payload = response.read()
            self.send_response(response.status)
            self.send_header("Content-Type", "application/json")
            self.send_header("Content-Length", str(len(payload)))
            self.end_headers()
            self.wfile.write(payload)

        do_GET = do_POST = do_PUT = forward_request

        def log_message(self, *_):
            pass

    server = http.server.ThreadingHTTPServer(("127.0.0.1", PROXY_PORT), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    process = start_command("restore", directory, "--url", f"http://127.0.0.1:{PROXY_PORT}")
    print(finish_command(process)[1])


def main():
    with Deployment() as deployment:
        (source,) = deployment.form_cluster(1)
        for index in INDICES:
            create_index(source.url, index)
            documents = {f"L{n}": {"seller": 41 + n % 2} for n in range(200)}
            index_documents(source.url, index, documents)
        throttle = "wait_for_completion=false&scroll_size=10&requests_per_second=0.01"
        delete_listings(source.url, throttle)
        directory = deployment.directory / "backup"
        run_checked("backup", directory, "--url", source.url)
        source.kill()
        (target,) = deployment.form_cluster(1, first_slot=1, directory_prefix="new-")
        if not CONTROL:
            interrupt_restore_before_last_index(target.url, directory)
        names = ",".join(INDICES if CONTROL else INDICES[1:])
        print(run_checked("restore", directory, "--url", target.url, "--index", names))
        status, response = delete_listings(target.url)
        counts = {index: count_documents(target.url, index, QUERY) for index in INDICES}
        if is_refused_after_restore(status, response):
            return None
        if status == 200 and not any(counts.values()):
            return None
        return f"the response is {status} {response.get('error')}; matches remain: {counts}"


run_reproduction(main)
