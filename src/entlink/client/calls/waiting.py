"""How a call waits: for its node's answer, or for a while."""

from collections.abc import Callable, Sequence
from contextlib import closing, suppress
from functools import partial
from typing import Any, cast

from entlink.client.calls.base import BaseClient
from entlink.client.errors import NodeBusy, NodeUnreachable, OverLimit, ProtocolError, error_for
from entlink.client.questions import Question
from entlink.client.reader import Steps, T
from entlink.client.waiting.waiter import Waiter
from entlink.model.orders import Terms
from entlink.model.time import NEVER, SECOND
from entlink.system.clock import now_ns
from entlink.wire import client_messages as wire

ASK_AGAIN_S = 0.1


def ask(client: BaseClient, kind: type[Question], expected: type[T], **fields: Any) -> Steps[T]:
    return (yield from answer_to(client, client.session.ask(kind, now_ns(), **fields), expected))


def answer_to(
    client: BaseClient, ref: int, expected: type[T], takes_s: float = 0, *, by: int = NEVER
) -> Steps[T]:
    give_up_at = min(after(client.timeout_s + takes_s), by)
    client._answers.setdefault(ref, None)
    try:
        while (answer := client._answers[ref]) is None:
            client.session.ensure_open()
            if now_ns() >= give_up_at:
                node = client.credential.node
                raise NodeUnreachable(f"node {node} did not answer in {client.timeout_s} s")
            yield ref, give_up_at
    finally:
        del client._answers[ref]
        client.session.forget(ref)
    if isinstance(answer, wire.Error):
        raise OverLimit(answer.message, answer.limit) if answer.limit else error_for(answer)
    if not isinstance(answer, expected):
        raise ProtocolError(f"the node answered with {type(answer).__name__}")
    return answer


def patiently(client: BaseClient, question: Callable[[], Steps[T]]) -> Steps[T]:
    """A node that has restarted with its application needs a moment to catch up."""
    give_up_at = after(client.timeout_s)
    while now_ns() < give_up_at:
        with suppress(NodeBusy):
            return (yield from question())
        yield from pause(client, ASK_AGAIN_S)
    return (yield from question())


def peers(client: BaseClient, peer: str | None) -> Steps[list[str]]:
    """This one, or else all, with those of removed links that have orders or windows left."""
    if peer:
        return [peer]
    listed = yield from ask(client, wire.GetLinks, wire.Links)
    return [*(link.peer for link in listed.links), *listed.removed]


def in_line(
    client: BaseClient, waiter: Waiter, attempt: Callable[[Terms, int], Steps[T]]
) -> Steps[T]:
    """Make the attempt again until it is no longer refused, behind the like ones before it."""
    client._unless_returned(partial(client._patience.leave, waiter))
    return (yield from client._patience.place(client.session, waiter, attempt))


def pause(client: BaseClient, seconds: float) -> Steps[None]:
    until = after(seconds)
    while now_ns() < until:
        client.session.ensure_open()
        yield None, until


def news_of_any(client: BaseClient, subjects: Sequence[object], until: int) -> Steps[None]:
    wake = partial(client._wake, waiter := object())
    for subject in subjects:
        client._waiters.setdefault(subject, []).append(wake)
    try:
        yield waiter, until
    finally:
        for subject in subjects:
            client._stop_waiting(subject, wake)


def unless(
    client: BaseClient, subject: object, is_moot: Callable[[], bool], steps: Steps[T]
) -> Steps[T | None]:
    """Break the steps off once news of `subject` has made them moot."""
    with closing(steps):
        while True:
            try:
                awaited, until = next(steps)
            except StopIteration as done:
                return cast(T, done.value)
            if is_moot():
                return None
            yield from news_of_any(client, (awaited, subject), until)


def after(seconds: float) -> int:
    return now_ns() + int(min(seconds * SECOND, NEVER))
