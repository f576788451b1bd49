"""An open bug of a program's release at a hub."""

from tests.support.open_bugs import fails_if
from tests.support.processors import Programmer, op
from tests.virtual.test_programs import measured_in_link, stored
from tests.virtual.test_stalled_workers import pause, worker
from tests.virtual.test_workers import HUB, client_at, star


@fails_if("has_measured", "a moved qubit has its pair's name, so its release waits for that link")
def test_a_moved_qubit_is_released_while_its_links_worker_is_paused(has_measured):
    cluster = star(fidelity=1.0, decay_ms=1e12)
    client = client_at(cluster, worker(cluster, "b").index, kind=Programmer, app="app")
    ((moved, move),) = stored(cluster, HUB, "a")
    client.run(move)
    ((other, _),) = stored(cluster, HUB, "a")
    if has_measured:
        measured_in_link(client, other)
    pause(cluster, "a", 3)
    assert client.run(op("release", moved)) == [0]
