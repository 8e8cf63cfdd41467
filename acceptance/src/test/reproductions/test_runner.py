"""Checks that the runner accepts nothing but a bug's own violation as an expected failure."""

import pytest
from runner import ExpectedFailure, KnownViolationError, check_result, parse_expected_failures

pytestmark = pytest.mark.ci

SCRIPT = "feed/skip.py"
LINE = rf"feed-1 {SCRIPT} skipped \d+ events"
LISTED = parse_expected_failures(LINE, [SCRIPT], "| feed-1 |")[SCRIPT]


@pytest.mark.parametrize(
    ("exit_code", "output", "failure", "expected"),
    [
        (1, "start\nVIOLATION: \n  skipped 3 events\n", LISTED, KnownViolationError),
        (1, "skipped 3 events\nVIOLATION: a node exited", LISTED, AssertionError),
        (1, "VIOLATION: skipped 3 events", None, AssertionError),
        (1, "ImportError: skipped 3 events", LISTED, AssertionError),
        (2, "SET-UP FAILED: skipped 3 events", LISTED, AssertionError),
        (-9, "VIOLATION: skipped 3 events", LISTED, AssertionError),
    ],
)
def test_classifies_failures(
    exit_code: int, output: str, failure: ExpectedFailure | None, expected: type[Exception]
) -> None:
    with pytest.raises(expected):
        check_result(exit_code, output, failure)


@pytest.mark.parametrize(
    ("text", "known_issues", "message"),
    [
        (f"feed-1 {SCRIPT}", "feed-1", "not of the form"),
        (LINE.replace(SCRIPT, "feed/other.py"), "feed-1", "does not exist"),
        (f"{LINE}\n{LINE}", "feed-1", "listed twice"),
        (LINE, "feed-10", "not in the known issues"),
    ],
)
def test_refuses_invalid_lists(text: str, known_issues: str, message: str) -> None:
    with pytest.raises(ValueError, match=message):
        parse_expected_failures(text, [SCRIPT], known_issues)
