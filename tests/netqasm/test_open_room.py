"""An early pair takes a qubit that its receiver goes on to need. It is a known issue."""

from entlink.model.processor import ProcessorSettings
from tests.netqasm.running import command
from tests.netqasm.test_command import pair_of
from tests.netqasm.test_sdk import HERS, HIS, on
from tests.support.cluster import FAST
from tests.support.open_bugs import fails_if


@fails_if("fills_its_room", "the receiver may be waiting for word of that pair")
def test_a_late_receiver_can_use_all_of_its_five_qubits(make_cluster, tmp_path, fills_its_room):
    settings = ProcessorSettings(qubits_per_application=5 if fills_its_room else 6)
    cluster = make_cluster({("a", "b"): FAST}, processor=settings)
    hers = f"line = {HERS}; epr.create_keep(); conn.flush(); line.send('made')"
    wait = f"(t := threading.Thread(target={HIS}.recv)).start(); t.join(30)"
    use = "[each.measure() for each in [Qubit(conn) for _ in range(5)]]; conn.flush()"
    folder = pair_of(tmp_path, hers, f"import threading; {wait}; {use}; epr.recv_keep()")
    done = command(folder, *on(cluster, alice="a", bob="b"), "--timeout=3600")
    assert done.returncode == 0, done.stderr
