"""J37: wrong passwords for several users refuse another user's first login from the same address.

--control sends all wrong passwords for one user.
"""

import itertools
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from limits_support import SecureClient, encode_basic

from cluster import CONTROL, Cluster, run_reproduction

PASSWORD, THREAD_COUNT = "correct-password-1", 16


def main():
    with Cluster(1, memory="2gb", cores=2, options=["--secure"]) as cluster:
        client, stop_event = SecureClient(cluster), threading.Event()
        client.send_request(
            client.admin,
            "PUT",
            "/_security/users/auditor",
            {"password": PASSWORD, "roles": ["read"]},
        )

        def send_login(user_name, password):
            return client.send_request(
                encode_basic(user_name, password), "GET", "/_security/whoami"
            )[0]

        def send_wrong_passwords(thread_index):
            for attempt in itertools.count():
                if stop_event.wait(0.002):
                    return
                send_login(
                    f"user-{0 if CONTROL else thread_index}", f"wrong-{thread_index}-{attempt}"
                )

        with ThreadPoolExecutor(THREAD_COUNT) as executor:
            results = executor.map(send_wrong_passwords, range(THREAD_COUNT))
            try:
                time.sleep(2)
                statuses = [send_login("auditor", PASSWORD) for _ in range(5)]
            finally:
                stop_event.set()
            list(results)
        if (status := send_login("auditor", PASSWORD)) != 200:
            raise RuntimeError(f"a login at the idle node has status {status}")
        if set(statuses) != {200}:
            return f"first logins with the right password have the statuses {statuses}"


run_reproduction(main)
