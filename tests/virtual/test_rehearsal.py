import logging
import subprocess
import sys
from collections import Counter

from entlink.lab.audit import records
from entlink.lab.virtual.rehearsal import rehearse


def test_the_rehearsal_runs_each_path_often_enough_and_logs_nothing(caplog):
    caplog.set_level("DEBUG")
    kinds = Counter(map(type, rehearse().history))
    assert min(kinds[kind] for kind in (records.Stored, records.Measured, records.Refused)) >= 10
    assert not caplog.records and logging.getLogger().isEnabledFor(logging.INFO)


_GATHERING = """
from entlink.lab.virtual.rehearsal import rehearse
from entlink.link.end import End
from entlink.runtime.parts import hot_code

receive, history = End.receive, repr(rehearse(1).history)
replaced = hot_code.gather(lambda: rehearse(1))
assert End.receive is not receive and End.receive.__code__ is receive.__code__
assert repr(rehearse(1).history) == history
routine = {"Milestones.sync_soon", "Shipment._add_span"}
assert routine <= {function.__qualname__ for function in replaced[0]}
"""


def test_gathered_code_does_just_what_the_scattered_code_did():
    subprocess.run([sys.executable, "-c", _GATHERING], check=True)


_PAGES_OF_NAMES = """
import sys
from entlink.runtime.parts import hot_names

kept = hot_names.gather() if sys.argv[1:] else None
import entlink.runtime.workers.start
from entlink.model.slotted import Slotted

owners = [module for name, module in sys.modules.items() if name.startswith("entlink.")]
classes = {each for module in owners for each in vars(module).values() if type(each) is Slotted}
print(len({id(name) >> 12 for each in classes for name in vars(each)}))
"""


def test_gathered_names_lie_on_fewer_pages():
    command = [sys.executable, "-c", _PAGES_OF_NAMES]
    scattered, gathered = (int(subprocess.check_output(command + each)) for each in ([], ["on"]))
    assert gathered < 0.8 * scattered
