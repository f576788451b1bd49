"""Lets a command tidy up when it is told to end."""

import signal
import sys
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from threading import current_thread, main_thread


@contextmanager
def tidying_on_signals() -> Iterator[None]:
    """SIGTERM and SIGHUP undo as much as Ctrl-C does, unless they are ignored."""
    ending = (n for n in signal.Signals if n.name in ("SIGTERM", "SIGHUP"))  # Windows has one.
    fatal = [n for n in ending if signal.getsignal(n) == signal.SIG_DFL]
    with ExitStack() as stack:
        for number in fatal if current_thread() is main_thread() else ():
            signal.signal(number, lambda caught, _: sys.exit(128 + caught))
            stack.callback(signal.signal, number, signal.SIG_DFL)
        yield
