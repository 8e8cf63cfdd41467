"""Known bug J37: with a full hash queue, the right password gets 200 and a wrong one 429, without a
hash (A8).

A user signs in once from this address. Six threads then keep the address's four queue slots
occupied, while one thread tests 1,000 candidates. The control leaves out the user's sign-in.
"""

import collections
import threading
import time

from limits_support import SecureClient, encode_basic

from cluster import CONTROL, Cluster, run_reproduction

CANDIDATES = [f"candidate-password-{index}" for index in range(1000)]
PASSWORD = CANDIDATES[777]


def main():
    with Cluster(1, memory="2gb", cores=2, options=["--secure"]) as cluster:
        client = SecureClient(cluster)

        def send_login(user_name, password):
            return client.send_request(
                encode_basic(user_name, password), "GET", "/_security/whoami"
            )[0]

        for user_name in ("operator", "auditor"):
            client.send_request(
                client.admin,
                "PUT",
                f"/_security/users/{user_name}",
                {"password": PASSWORD, "roles": ["read"]},
            )
        if not CONTROL and send_login("operator", PASSWORD) != 200:
            raise RuntimeError("the user operator cannot sign in")
        start_time = time.monotonic()
        for index in range(5):
            send_login("operator", f"hashed-password-{index}")
        hashed_rate = 5 / (time.monotonic() - start_time)
        stop_event = threading.Event()

        def fill_queue(thread_index):
            for index in range(5000):
                if stop_event.wait(0.002):
                    return
                send_login("operator", f"wrong-password-{thread_index}-{index}")

        threads = [threading.Thread(target=fill_queue, args=(index,)) for index in range(6)]
        for thread in threads:
            thread.start()
        time.sleep(0.5)
        start_time = time.monotonic()
        statuses = {candidate: send_login("operator", candidate) for candidate in CANDIDATES}
        guess_rate = len(CANDIDATES) / (time.monotonic() - start_time)
        first_login_status = send_login("auditor", PASSWORD)
        api_key_status = client.send_request(client.admin, "GET", "/_security/whoami")[0]
        stop_event.set()
        for thread in threads:
            thread.join()
        status_counts = collections.Counter(statuses.values())
        print(
            f"statuses {dict(status_counts)}; a first login of another user: "
            f"{first_login_status}; an API key: {api_key_status}"
        )
        if statuses[PASSWORD] == 200 and status_counts[429] > 900:
            return (
                f"the password was identified at {guess_rate:.0f} guesses/s; hashing allows "
                f"{hashed_rate:.1f} guesses/s"
            )
        return None


run_reproduction(main)
