"""Admission skips rules that cannot bind, and puts sums off. No decision shows that."""

import re
from collections import Counter

import pytest

from entlink.lab.virtual.search.sweep import case_of
from entlink.lab.virtual.search.trial import run_case
from entlink.policy import shares
from entlink.policy.admission import Admission
from entlink.policy.queue import Queue
from tests.support.defects import wrap

LAST_DIGITS = re.compile(r'(?<="chance":0\.\d{6})\d+')


def lines_of(case):
    lines = []
    run_case(case, lambda at, who, line: line and lines.append((at, who, line)))
    return [LAST_DIGITS.sub("", repr(line)) for line in lines]


@pytest.mark.parametrize("draw", ["mixed", "lanes", "standing"])
def test_every_answer_is_the_same_without_the_short_cuts(draw, monkeypatch):
    were_free = Counter()

    def never_free(is_free, *given):
        were_free[is_free(*given)] += 1
        return False

    def at_once(progressed, queue, *given):
        progressed(queue, *given)
        queue.catch_up()

    for seed in range(4):
        case = case_of(seed, draw, False)
        quick = lines_of(case)
        with monkeypatch.context() as patch:
            wrap(patch, Admission, "_is_free", never_free)
            wrap(patch, Queue, "progressed", at_once)
            patch.setattr(shares, "_SPARE", -1)
            assert lines_of(case) == quick
    assert were_free[True] and were_free[False]
