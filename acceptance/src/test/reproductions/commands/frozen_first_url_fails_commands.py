"""operations-46 (docs/commands.md, docs/runbook.md#a-node-is-down): if the first node in --url is
frozen, the runbook's commands fail without trying the other nodes.

--control lists the frozen node last. --previous runs release 0.2.0.
"""

import os
import signal
import sys
import time

from operations_support import CURRENT_EXECUTABLE, Deployment, finish_command, start_command

from cluster import CONTROL, run_reproduction

EXECUTABLE = os.environ["PREVIOUS_CEDARLINE"] if "--previous" in sys.argv else CURRENT_EXECUTABLE
COMMANDS = ["cluster feature-level", "node trust-disk n1", "node drain n0 --cancel"]


def main() -> str | None:
    with Deployment() as deployment:
        nodes = deployment.form_cluster(3, executable=EXECUTABLE)
        nodes[0].process.send_signal(signal.SIGSTOP)
        time.sleep(5)
        urls = ",".join(node.url for node in (reversed(nodes) if CONTROL else nodes))
        processes = {
            command: start_command(*command.split(), "--url", urls, executable=EXECUTABLE)
            for command in COMMANDS
        }
        results = {command: finish_command(process) for command, process in processes.items()}
        failures = {
            command: output for command, (exit_code, output) in results.items() if exit_code
        }
        return f"commands fail although two listed nodes answer: {failures}" if failures else None


run_reproduction(main)
