"""A second client repeats a running order's ID, and their node restarts before it answers."""

import time
from concurrent.futures import ThreadPoolExecutor

import entlink

from .stage import Stage

TRIALS = 12
TERMS = {"pairs": 400, "min_fidelity": 0.9, "deadline_ms": 8000}


def _state(order) -> str:
    for _ in order:
        pass
    return order.outcome().state


def _repeat(client: entlink.Client, peer: str, order_id: str) -> str:
    try:
        return _state(client.create_measure(peer, "probe", id=order_id, **TERMS))
    except (entlink.HeldElsewhere, entlink.NodeUnreachable) as error:
        return type(error).__name__


def across_a_restart(stage: Stage) -> None:
    """The holder lives, so it keeps its order."""
    credential = str(stage.layout.credential(stage.b, "probe"))
    for trial in range(TRIALS):
        with (
            stage.clients() as (holder, receiver),
            entlink.Client(credential) as second,
            ThreadPoolExecutor(3) as pool,
        ):
            order_id = f"repeated-{trial}"
            order = holder.create_measure(stage.a, "probe", id=order_id, **TERMS)
            ends = [pool.submit(_state, end) for end in (order, receiver.receive(timeout_s=5))]
            repeated = pool.submit(_repeat, second, stage.a, order_id)
            time.sleep(stage.rng.uniform(0.3, 0.45))
            stage.replace_disks({}, stage.b)
            said = [each.result() for each in (*ends, repeated)]
        holds = said == ["fulfilled", "fulfilled", "HeldElsewhere"]
        stage.record.observe("3.21 a repeat spares a live holder", holds, said)


DRILLS = {"repeat-restart": across_a_restart}
