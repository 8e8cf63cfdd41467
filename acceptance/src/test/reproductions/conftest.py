"""Adds the options of bin/reproduce."""

import pytest


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--control", action="store_true", help="omit each trigger; all must pass")
