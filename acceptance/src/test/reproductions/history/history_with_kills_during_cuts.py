"""Runs history_check.py so that --overlapping-faults may kill nodes.

Without the lock, restart_exited_nodes reports a node that the other thread has killed, and starts
it inside the recorded outage. The second start then exits, because its data directory is in use.
"""

import threading

import history_check
from history_faults import FaultInjector

from cluster import run_reproduction


class LockingFaultInjector(FaultInjector):
    restart_lock = threading.Lock()

    def restart_nodes(self, *arguments) -> dict:
        with self.restart_lock:
            return super().restart_nodes(*arguments)

    def restart_exited_nodes(self) -> None:
        if self.restart_lock.acquire(blocking=False):
            try:
                super().restart_exited_nodes()
            finally:
                self.restart_lock.release()


history_check.FaultInjector = LockingFaultInjector
run_reproduction(history_check.main)
