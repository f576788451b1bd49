"""Hardware and terms that are accepted work, and the rest are refused with the limit named."""

import math
from random import Random

import pytest
from msgspec.structs import astuple, replace

from entlink import InvalidRequest
from entlink.lab.scenario import Link
from entlink.lab.scenario.reader import read_links
from entlink.lab.scenario.table import ScenarioError
from entlink.lab.virtual.cluster import Cluster
from entlink.model.orders import MIN_DEADLINE_MS, Terms
from entlink.model.physics import LIMITS, MAX_PAIRS_PER_S
from entlink.runtime.errors import NetworkError
from tests.support.raw_client import RawClient, terms
from tests.support.virtual import audited, delivered, link, run_to_end


def corner(rng):
    """A link with each value at one of its limits, or ordinary."""
    while True:
        values = {name: rng.choice((*ends, getattr(link(), name))) for name, ends in LIMITS.items()}
        drawn = Link("a", "b", **values)
        if rng.random() < 0.3:
            hz = 0.999 * MAX_PAIRS_PER_S / drawn.emitters / drawn.success_prob
            drawn = replace(drawn, attempt_hz=hz)
        if not any(drawn.calibration.objections()):
            return drawn


@pytest.mark.parametrize("seed", range(60))
def test_a_link_at_its_limits_keeps_every_promise(seed):
    rng = Random(seed)
    drawn = corner(rng)
    cluster = Cluster([drawn], seed=seed)
    for _ in range(12):
        keeps = rng.random() < 0.7
        wanted = Terms(
            "keep" if keeps else "measure",
            rng.choice((1, 8, drawn.qubits)),
            rng.choice((0, 0.25 + 1e-16, 0.5, drawn.fidelity)),
            rng.choice((MIN_DEADLINE_MS, 200, 3000)),
            together=keeps and rng.random() < 0.5,
            confidence=rng.choice((0, 0.95)),
        )
        requester, receiver = rng.sample("ab", 2)
        run_to_end(cluster, cluster.app(requester).order(receiver, wanted), within_s=3.001)
        cluster.run(0.3)
    audited(cluster)


@pytest.mark.parametrize(
    ("wrong", "limit"),
    [
        ({"qubits": 1025}, "between 1 and 1024"),
        ({"emitters": 21}, "20 qubits"),
        ({"km": 1001}, "between 0 and 1000"),
        ({"attempt_hz": 1e-300}, r"between 0.001 and 1e\+12"),
        ({"attempt_hz": 1e300}, r"between 0.001 and 1e\+12"),
        ({"success_prob": 1e-300}, "between 1e-12 and 1"),
        ({"success_prob": 0.11}, "220,000 pairs a second, of at most 200,000"),
        ({"fidelity": 0.2}, "between 0.25 and 1"),
        ({"decay_ms": 1e-300}, r"between 0.001 and 1e\+12"),
        ({"decay_ms": 1e300}, r"between 0.001 and 1e\+12"),
    ],
    ids=str,
)
def test_other_hardware_is_refused_in_a_network_and_in_a_file(wrong, limit, tmp_path):
    (column,), row = wrong, replace(link(), **wrong)
    with pytest.raises(NetworkError, match=f"{column}.*{limit}"):
        Cluster([row])
    lines = (
        ",".join(map(str, cells)) for cells in (Link.__struct_fields__[:-1], astuple(row)[:-1])
    )
    (tmp_path / "links.csv").write_text("\n".join(lines))
    with pytest.raises(ScenarioError, match=f"{column}.*{limit}"):
        read_links(tmp_path / "links.csv")


@pytest.mark.parametrize("value", [math.nan, math.inf])
@pytest.mark.parametrize("column", LIMITS)
def test_so_is_what_is_no_number(column, value):
    with pytest.raises(NetworkError, match=f"{column}.*between"):
        Cluster([replace(link(), **{column: value})])


@pytest.mark.parametrize(("requester", "receiver"), ["ab", "ba"])
@pytest.mark.parametrize(("pairs", "qubits"), [(256, 400), (257, 400), (1024, 1024)])
def test_a_large_set_is_served(requester, receiver, pairs, qubits):
    cluster = Cluster([link(qubits=qubits, success_prob=1e-4, decay_ms=7000)], seed=1)
    order = cluster.app(requester).order(receiver, Terms("keep", pairs, 0.8, 2000, True, 5))
    assert run_to_end(cluster, order) == ["fulfilled"]
    assert len(delivered(cluster, "a")) == pairs
    audited(cluster)


def test_a_deadline_that_no_timer_could_keep_is_refused():
    cluster = Cluster([link()])
    with pytest.raises(InvalidRequest, match="at least 6"):
        cluster.app("a").order("b", Terms("measure", 1, 0.9, 5.9, confidence=0))
    client, hasty = RawClient(cluster, "a", "app"), terms(deadline_ms=5.9, confidence=0)
    placing = {"id": "1", "receiver": "app", "submitted": cluster.loop.now}
    for kind, fields in (("get_quote", {"ref": 1}), ("order", placing)):
        answer = client.answer_to(client.line(kind, peer="b", terms=hasty, **fields))
        assert answer["code"] == "invalid" and "at least 6" in answer["message"]
