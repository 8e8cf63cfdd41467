"""J9 (R3, X4): `trust-disk` on a restored disk loses acknowledged writes without an error.

n0 and n2 save writes while n1 is down. n0 then fails, and n2 reboots with a copy of its disk from
before those writes. The copy keeps the inode of the fingerprint, as a snapshot of a volume does;
--file-copy does not, and passes. --control keeps the current disk of n2.
"""

import shutil
import sys
import tempfile

from operations_support import Deployment, call_api, call_checked, wait_for_green, write_documents

from cluster import CONTROL, run_reproduction, wait_until


def main():
    with Deployment() as deployment:
        first, second, third = nodes = deployment.form_cluster(3)
        call_checked(first.url, "PUT", "/listings/_doc/old", {})
        wait_for_green(nodes)
        third.stop()
        old_disk = shutil.copytree(third.data_directory, deployment.directory / "old-disk")
        if "--file-copy" not in sys.argv:
            for fingerprint in third.data_directory.glob("log/*.fingerprint"):
                (old_disk / "log" / fingerprint.name).unlink()
                (old_disk / "log" / fingerprint.name).hardlink_to(fingerprint)
        second.kill()  # If it saw the next start, it would detect the old disk.
        third.start().wait_for_port()
        wait_until(lambda: call_api(first.url, "GET", "/listings/_doc/old")[0] == 200, 60, "leader")
        ids = [f"L{number}" for number in range(10)]
        write_documents(first.url, "listings", [(each, {}) for each in ids])
        first.kill()
        third.kill()
        if not CONTROL:
            shutil.rmtree(third.data_directory)
            old_disk.rename(third.data_directory)
        third.runtime_directory = tempfile.mkdtemp(dir=deployment.runtime_directory)
        second.start().wait_for_port()
        third.start().wait_for_port()

        def get_status(document_id):
            return call_api(second.url, "GET", f"/listings/_doc/{document_id}?timeout=2s")[0]

        if call_api(third.url, "POST", "/_nodes/n2/_trust_disk")[0] == 409:
            return None
        wait_until(lambda: get_status("old") == 200, 60, "leader of the shard")
        if missing_count := sum(get_status(each) == 404 for each in ids):
            return f"{missing_count} of 10 acknowledged writes get 404"


run_reproduction(main)
