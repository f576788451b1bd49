"""A job's error must not leave its thread busy for ever."""

import pytest

from entlink.runtime.io.loop import Loop
from entlink.runtime.io.syncer import Syncer


def run_out_of_memory():
    raise MemoryError


def test_an_error_on_the_thread_reaches_the_loop():
    ended = []
    syncer = Syncer(Loop(), lambda error, *_: ended.append(error), print)
    assert syncer.start(run_out_of_memory)
    with pytest.raises(MemoryError):
        syncer.finish()
    syncer.start(lambda: None)
    syncer.finish()
    assert ended == [None] and not syncer.is_busy
