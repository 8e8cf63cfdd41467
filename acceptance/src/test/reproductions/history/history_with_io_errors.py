"""history_check.py with one more fault, io_error: a few file operations of node n2 fail with EIO or
ENOSPC.

    history_with_io_errors.py --seconds 300 --faults io_error,io_error,kill

The checker also reports node exits, which a disk fault
permits.
"""

import errno
import time

import core_support
import history_check
import history_faults

from cluster import Network, run_reproduction

Shim = core_support.FaultInjector


class NetworkWithShim(Network):
    def __init__(self, cluster):
        self.shim = Shim(cluster, cluster.nodes[2])
        super().__init__(cluster)


def inject_io_error(injector, _):
    rng, shim = injector.rng, injector.network.shim
    rule = {
        "operations": rng.choice([Shim.WRITE, Shim.SYNC, Shim.NAME_CHANGE, Shim.NAME_CHANGE]),
        "action": Shim.FAIL,
        "path_substring": rng.choice(
            ["/search", "/search", "/stores", "/stores", "/replication", ".staging", ".tmp"]
        ),
        "argument": rng.choice([errno.EIO, errno.ENOSPC]),
        "skip_count": rng.choice([0, 1, 2, 3, 5, 8, 13]),
        "count": rng.choice([1, 1, 3]),
    }
    shim.set_rule(**rule)
    deadline = time.monotonic() + 8
    while not shim.get_hit_count() and time.monotonic() < deadline:
        time.sleep(0.5)
    shim.clear_rule()
    print(time.strftime("%T"), rule, "hits:", shim.get_hit_count(), flush=True)
    return {"nodes": [2]} if shim.get_hit_count() else None


if __name__ == "__main__":
    history_check.Network = NetworkWithShim
    history_faults.FaultInjector.inject_io_error = inject_io_error
    run_reproduction(history_check.main)
