"""Checks that the runner accepts nothing but a bug's own violation as an expected failure."""

import unittest

from run import Result, classify_result, parse_expected_failures

SCRIPT = "feed/skip.py"
LINE = rf"feed-1 ci {SCRIPT} skipped \d+ events"


class RunnerTest(unittest.TestCase):
    def test_classifies_results(self):
        listed = parse_expected_failures(LINE, [SCRIPT], "| feed-1 |")[SCRIPT]
        for exit_code, output, failure, expected in [
            (1, "start\nVIOLATION: \n  skipped 3 events\n", listed, Result.EXPECTED_FAILURE),
            (1, "skipped 3 events\nVIOLATION: a node exited", listed, Result.UNEXPECTED_VIOLATION),
            (1, "VIOLATION: skipped 3 events", None, Result.UNEXPECTED_VIOLATION),
            (1, "ImportError: skipped 3 events", listed, Result.ERROR),
            (2, "SET-UP FAILED: skipped 3 events", listed, Result.ERROR),
            (-9, "VIOLATION: skipped 3 events", listed, Result.ERROR),
            (0, "OK", listed, Result.UNEXPECTED_PASS),
            (0, "OK", None, Result.PASSED),
        ]:
            with self.subTest(exit_code=exit_code, output=output):
                self.assertEqual(classify_result(exit_code, output, failure), expected)

    def test_refuses_invalid_lists(self):
        for text, known_issues, message in [
            (f"feed-1 ci {SCRIPT}", "feed-1", "not of the form"),
            (LINE.replace(SCRIPT, "feed/other.py"), "feed-1", "does not exist"),
            (f"{LINE}\n{LINE}", "feed-1", "listed twice"),
            (LINE, "feed-10", "not in the known issues"),
        ]:
            with self.subTest(message), self.assertRaisesRegex(ValueError, message):
                parse_expected_failures(text, [SCRIPT], known_issues)
