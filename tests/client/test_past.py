"""The packed verdicts that a holder keeps for two old disks."""

from random import Random

from entlink.client import past
from entlink.client.order import Outcome
from entlink.model.orders import Reason


def test_each_verdict_is_kept_for_its_time_and_for_its_own_order_only():
    rng, verdicts, given = Random(1), past.PackedVerdicts(), []
    for at in range(1000):
        said = rng.choice([("fulfilled", None), ("failed", rng.choice([None, *Reason]))])
        verdicts.add(f"o{at % 7}", at, Outcome(*said, at), keep_ns=100)
        given.append(said)
        earlier = rng.randint(max(at - 100, 0), at)
        assert verdicts.get(f"o{earlier % 7}", earlier) == given[earlier]
        assert verdicts.get(f"o{(earlier + 1) % 7}", earlier) is None
    assert verdicts.get("o0", 700) is None


def test_the_verdicts_are_bounded(monkeypatch):
    monkeypatch.setattr(past, "MAX_VERDICTS", 10)
    verdicts = past.PackedVerdicts()
    for opened in range(100):
        verdicts.add("o", opened, Outcome("fulfilled", None, 0), keep_ns=100)
    assert [opened for opened in range(100) if verdicts.get("o", opened)] == [*range(80, 100)]
