"""Runs reproduction scripts, and compares each result with expected-failures.txt.

A listed script must report the listed violation, and any other must pass.
"""

import argparse
import os
import queue
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from enum import Enum
from pathlib import Path
from typing import NamedTuple

ROOT = Path(__file__).resolve().parent
MODULE_DIRECTORIES = [ROOT, ROOT / "clients", ROOT / "core", ROOT / "operations"]
PORTS_PER_JOB = 100
TIMEOUT_SECONDS = 1200
PASSING_CI_SCRIPTS = [
    "operations/rollback_to_previous_release.py",
    "writes/j22_shards_total_omits_third_voter.py",
]


class ExpectedFailure(NamedTuple):
    runs_in_ci: bool
    pattern: re.Pattern


class Result(Enum):
    PASSED = "passed"
    EXPECTED_FAILURE = "failed as expected"
    UNEXPECTED_PASS = "UNEXPECTED PASS"
    UNEXPECTED_VIOLATION = "UNEXPECTED VIOLATION"
    ERROR = "ERROR"


def list_scripts():
    return [
        str(path.relative_to(ROOT))
        for path in sorted(ROOT.glob("*/*.py"))
        if "run_reproduction(" in path.read_text()
    ]


def parse_expected_failures(text, scripts, known_issues):
    """Returns an ExpectedFailure by script. The text known_issues must name each bug id."""
    failures = {}
    for line in text.splitlines():
        if not line.strip() or line.startswith("#"):
            continue
        if not (match := re.fullmatch(r"(\S+) +(ci|manual) +(\S+) +(\S.*)", line)):
            raise ValueError(f"[{line}] is not of the form IDS ci|manual SCRIPT PATTERN")
        bug_ids, mode, script, pattern = match.groups()
        if script not in scripts or script in failures:
            raise ValueError(f"script [{script}] does not exist, or is listed twice")
        for bug_id in bug_ids.split(","):
            if not re.search(rf"\b{re.escape(bug_id)}\b", known_issues):
                raise ValueError(f"bug [{bug_id}] is not in the known issues or limits")
        failures[script] = ExpectedFailure(mode == "ci", re.compile(pattern))
    return failures


def classify_result(exit_code, output, expected_failure):
    if exit_code == 0:
        return Result.UNEXPECTED_PASS if expected_failure else Result.PASSED
    violation = re.search(r"^VIOLATION: (.*)", output, re.MULTILINE | re.DOTALL)
    if exit_code != 1 or not violation:
        return Result.ERROR
    if expected_failure and expected_failure.pattern.search(violation[1]):
        return Result.EXPECTED_FAILURE
    return Result.UNEXPECTED_VIOLATION


def execute_script(arguments, base_port, log_path):
    """Returns the script's exit code, after killing every process that it left running."""
    temporary_directory = tempfile.mkdtemp(prefix="reproduction-")
    environment = {
        **os.environ,
        "BASE_PORT": str(base_port),
        "PYTHONPATH": os.pathsep.join(map(str, MODULE_DIRECTORIES)),
        "TMPDIR": temporary_directory,
        "PYTHONDONTWRITEBYTECODE": "1",
        "PYTHONUNBUFFERED": "1",
    }
    with log_path.open("w") as log:
        process = subprocess.Popen(
            [sys.executable, *arguments],
            env=environment,
            stdout=log,
            stderr=log,
            start_new_session=True,
        )
    with suppress(subprocess.TimeoutExpired):
        process.wait(TIMEOUT_SECONDS)
    with suppress(ProcessLookupError):
        os.killpg(process.pid, signal.SIGKILL)
    exit_code = process.wait()
    time.sleep(1)  # The killed processes release their ports.
    if not os.environ.get("KEEP_DATA"):
        shutil.rmtree(temporary_directory, ignore_errors=True)
    return exit_code


def run_scripts(scripts, expected_failures, options):
    """Returns the number of scripts for each Result."""
    options.output.mkdir(parents=True, exist_ok=True)
    base_ports = queue.Queue()
    for job_index in range(options.jobs):
        base_ports.put(options.base_port + job_index * PORTS_PER_JOB)

    def run_script(script):
        log_path = options.output / f"{script.replace('/', '-')}.log"
        base_port, start_seconds = base_ports.get(), time.monotonic()
        arguments = [ROOT / script, *(["--control"] if options.control else [])]
        exit_code = execute_script(arguments, base_port, log_path)
        base_ports.put(base_port)
        output = log_path.read_text(errors="replace")
        result = classify_result(exit_code, output, expected_failures.get(script))
        lines = [f"{result.value:20} {script} ({time.monotonic() - start_seconds:.0f} s)"]
        if result == Result.UNEXPECTED_PASS:
            lines.append("If the bug is fixed, remove it from expected-failures.txt and README.md.")
        elif result in (Result.ERROR, Result.UNEXPECTED_VIOLATION):
            lines += [*output.splitlines()[-10:], f"Exit code {exit_code}; see {log_path}"]
        print("\n    ".join(lines), flush=True)
        return result

    with ThreadPoolExecutor(options.jobs) as executor:
        return Counter(executor.map(run_script, scripts))


def create_parser():
    parser = argparse.ArgumentParser(prog="bin/reproduce", description=__doc__)
    parser.add_argument("names", nargs="*", default=[""], help="parts of AREA/SCRIPT.py")
    parser.add_argument("--ci", action="store_true", help="only the quick, deterministic scripts")
    parser.add_argument("--control", action="store_true", help="omit each trigger; all must pass")
    parser.add_argument("--list", action="store_true", help="print the scripts, and run none")
    parser.add_argument(
        "--jobs",
        type=int,
        default=max(1, os.cpu_count() // 4),
        help=f"each needs up to 4 cores, 6 GB of memory and {PORTS_PER_JOB} ports",
    )
    parser.add_argument("--base-port", type=int, default=os.environ.get("BASE_PORT", "8100"))
    parser.add_argument("--output", type=Path, default="target/reproductions", help="for logs")
    return parser


def read_section(file_name, title):
    return Path(file_name).read_text().split(f"\n## {title}\n")[1].split("\n## ")[0]


def main():
    parser = create_parser()
    options = parser.parse_args()
    scripts = list_scripts()
    known_issues = read_section("README.md", "Known issues") + read_section(
        "docs/guarantees.md", "What the system cannot know"
    )
    try:
        failures = parse_expected_failures(
            (ROOT / "expected-failures.txt").read_text(), scripts, known_issues
        )
    except ValueError as error:
        return f"expected-failures.txt: {error}"
    if options.ci:
        scripts = PASSING_CI_SCRIPTS + [name for name in failures if failures[name].runs_in_ci]
    scripts = [script for script in scripts if any(name in script for name in options.names)]
    if not scripts:
        parser.error(f"no script matches {options.names}")
    if options.list:
        print("\n".join(scripts))
        return 0
    subprocess.run(["bin/cedarline", "--version"], check=True)
    counts = run_scripts(scripts, {} if options.control else failures, options)
    print(", ".join(f"{count} {result.value}" for result, count in counts.items()))
    return int(counts[Result.PASSED] + counts[Result.EXPECTED_FAILURE] != len(scripts))


if __name__ == "__main__":
    sys.exit(main())
