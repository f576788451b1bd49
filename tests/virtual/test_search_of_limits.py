"""Plots of orders, windows, limits and restarts keep the guarantees."""

import pytest

from entlink.lab.virtual.search.sweep import sweep


def known(promise, *seeds):
    mark = pytest.mark.xfail(reason="a known issue", raises=AssertionError, strict=True)
    return pytest.param(promise, seeds, marks=mark, id=promise)


@pytest.mark.parametrize(
    ("promise", "seeds"),
    [
        ("window_refuses", (14, 48, 113, 237, 319)),
        ("newcomer_refused", (46, 49, 128, 4101)),
        (("window_denied", "share_denied"), (292, 314, 910)),
        known("window_refuses", 178, 500, 830),
        known("newcomer_refused", 125, 140),
        ("limit_passed", (20, 35, 143, 148)),
        ("locked_out", (447, 449, 694)),
        ("false", (4, 17, 18, 138, 163, 279, 508, 665, 812, 1137)),
        known("false", 103_475, 103_614, 403_542),
        known("locked_out", 400_804),
    ],
)
def test_no_plot_breaks(promise, seeds):
    failures = [each for result in sweep(seeds, 1, "limits") for each in result.failures]
    assert [each for each in failures if each.kind.startswith(promise)] == []
