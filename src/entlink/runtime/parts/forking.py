"""Starting a process that ends with its parent, without loading any code again."""

import os
import signal
import traceback
from collections.abc import Callable
from typing import NoReturn

from entlink.runtime import linux
from entlink.runtime.errors import NetworkError
from entlink.runtime.logs import flush_log
from entlink.runtime.parts import control


def fork(name: str, main: Callable[[], object]) -> int:
    """Returns the child's process ID. Its signals wait until `main` has handlers of its own."""
    parent = os.getpid()
    mask = signal.pthread_sigmask(signal.SIG_BLOCK, control.SIGNALS)
    try:
        return os.fork() or _become(name, parent, main)
    finally:
        signal.pthread_sigmask(signal.SIG_SETMASK, mask)


def _become(name: str, parent: int, main: Callable[[], object]) -> NoReturn:
    code = 1
    try:
        linux.die_with_parent(parent)
        linux.set_process_name(name)
        signal.set_wakeup_fd(-1)
        main()
        code = 0
    except (NetworkError, OSError):
        pass  # Already logged and reported.
    except BaseException:
        traceback.print_exc()
    finally:
        try:
            flush_log()
        finally:
            os._exit(code)
