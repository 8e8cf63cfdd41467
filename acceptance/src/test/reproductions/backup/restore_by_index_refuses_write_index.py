"""O2, O6: an alias's write index cannot be restored after its former index, if that has a consumer.

Consumer archive was created for alias listings, and stayed with listings-1 when listings-2 became
the write index. The two are restored with --index, one at a time, listings-1 first.
--control restores listings-2 first.
"""

import subprocess

from cluster import CONTROL, Cluster, run_reproduction, send_checked, send_request


def main():
    with Cluster(1, memory="1500mb", cores=2) as cluster:
        url = cluster.urls[0]

        def run_command(command, *options):
            arguments = [command, cluster.directory / "backup", f"--url={url}", *options]
            return subprocess.run(["bin/cedarline", *arguments], stderr=subprocess.PIPE, text=True)

        send_checked(url, "PUT", "/listings-1", {"aliases": {"listings": {}}})
        send_checked(url, "PUT", "/_feed/archive", {"index": "listings"})
        options = {"is_write_index": True, "leave_consumers": ["archive"]}
        send_checked(url, "PUT", "/listings-2", {"aliases": {"listings": options}})
        send_checked(url, "PUT", "/listings/_doc/a", {"price": 1})
        run_command("backup").check_returncode()
        for path in ("/_feed/archive", "/listings-1", "/listings-2"):
            send_checked(url, "DELETE", path)
        first, second = sorted(["listings-1", "listings-2"], reverse=CONTROL)
        run_command("restore", f"--index={first}").check_returncode()
        for options in ([], ["--no-consumers"]):
            result = run_command("restore", f"--index={second}", *options)
            if result.returncode == 0:
                send_checked(url, "PUT", "/listings/_doc/a", {"price": 2})
                return None
            print(result.stderr)
        status, _ = send_request(url, "PUT", "/listings/_doc/a", {"price": 2})
        return (
            f"the restore of {second} exits with {result.returncode}, also with --no-consumers; "
            f"a write to the alias gets {status}"
        )


run_reproduction(main)
