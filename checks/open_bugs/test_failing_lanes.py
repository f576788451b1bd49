"""A case of the seed search that fails with no fault to blame."""

import pytest

from checks.open_bugs.test_failing_seeds import assert_never


@pytest.mark.xfail(raises=AssertionError, strict=True)
def test_a_sound_link_refuses_no_modest_application_for_delay():
    assert_never("share_denied", "lanes", 1153)
