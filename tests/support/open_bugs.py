"""Tests of the bugs in docs/known-issues.md."""

import pytest


def fails_if(trigger, reason):
    """Run a test twice. It must fail if its parameter `trigger` is true, and pass if it is not."""
    bug = pytest.mark.xfail(reason=reason, raises=AssertionError, strict=True)
    cases = [pytest.param(False, id="control"), pytest.param(True, id=trigger, marks=bug)]
    return pytest.mark.parametrize(trigger, cases)
