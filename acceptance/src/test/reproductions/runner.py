"""Runs one reproduction script, and compares its result with expected-failures.txt."""

import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

ROOT = Path(__file__).resolve().parent
TIMEOUT_SECONDS = 1200


class ExpectedFailure(NamedTuple):
    bug_ids: str
    pattern: re.Pattern[str]


class KnownViolationError(Exception):
    """The script reported the violation that is listed for it."""


def list_scripts() -> list[str]:
    return [
        str(path.relative_to(ROOT))
        for path in sorted(ROOT.glob("*/*.py"))
        if path.parent.name != "support"
    ]


def is_ci_script(source: str) -> bool:
    """Returns whether the script with the text source declares that CI runs it."""
    return "RUNS_IN_CI = True" in source.splitlines()


def parse_expected_failures(
    text: str, scripts: list[str], known_issues: str
) -> dict[str, ExpectedFailure]:
    """Returns an ExpectedFailure by script. The text known_issues must name each bug id."""
    failures = {}
    for line in text.splitlines():
        if not line.strip() or line.startswith("#"):
            continue
        if not (match := re.fullmatch(r"(\S+) +(\S+) +(\S.*)", line)):
            raise ValueError(f"[{line}] is not of the form IDS SCRIPT PATTERN")
        bug_ids, script, pattern = match.groups()
        if script not in scripts or script in failures:
            raise ValueError(f"script [{script}] does not exist, or is listed twice")
        for bug_id in bug_ids.split(","):
            if not re.search(rf"(?<![\w-]){re.escape(bug_id)}(?![\w-])", known_issues):
                raise ValueError(f"bug [{bug_id}] is not in the known issues or limits")
        failures[script] = ExpectedFailure(bug_ids, re.compile(pattern))
    return failures


def check_result(exit_code: int, output: str, expected_failure: ExpectedFailure | None) -> None:
    """Raises KnownViolationError for the listed violation, and AssertionError for any other."""
    violation = re.search(r"^VIOLATION: (.*)", output, re.MULTILINE | re.DOTALL)
    if (
        exit_code == 1
        and violation
        and expected_failure
        and expected_failure.pattern.search(violation[1])
    ):
        raise KnownViolationError(violation[1])
    if exit_code != 0:
        raise AssertionError("\n".join([f"exit code {exit_code}", *output.splitlines()[-10:]]))


def execute_script(arguments: list[str], base_port: int, log_path: Path) -> int:
    """Returns the script's exit code, after killing every process that it left running."""
    temporary_directory = tempfile.mkdtemp(prefix="reproduction-")
    module_directories = sorted({str(path.parent) for path in ROOT.glob("*/*.py")})
    environment = {
        **os.environ,
        "BASE_PORT": str(base_port),
        "PYTHONPATH": os.pathsep.join(module_directories),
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
