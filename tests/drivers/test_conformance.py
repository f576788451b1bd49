"""The conformance test passes sound drivers, and names each mistake of a faulty one."""

import pytest

from entlink.cli import main
from entlink.lab.conformance import programs
from entlink.lab.conformance.checks import CHECKS
from entlink.lab.conformance.service import orders_for
from entlink.lab.virtual.cluster import Cluster
from entlink.lab.virtual.timing import USUAL
from tests.support.virtual import link, run_to_end

MISTAKES = {
    "clock_ahead": ("steady clock", "ms apart"),
    "clock_going_back": ("start", "never go back"),
    "wrong_phase": ("heralded Bell state", "measured in X had the wrong parity"),
    "left_handed": ("rotations", "turned about x at a had the wrong parity"),
    "forgetful": ("repeated", "repeated flip at a had the wrong parity"),
    "uncorrected": ("correction", "corrected pairs had the wrong parity"),
    "unkept": ("cut-off", "with a Keep at a, the half at a is gone"),
    "unreleased": ("Discard", "Release, the half at a is still there"),
    "no_occupied": ("Begin", "Occupied does not give"),
    "one_rule": ("different rules", "heralded under different rules"),
    "roomy": ("qubits", "heralded into a full memory"),
    "dim": ("rate", "pairs came a second, and not 2e+03"),
    "mislabelled_batches": ("streams", "measured pairs had the wrong parity"),
    "flipped_tests": ("test pairs", "test pairs show a fidelity of 0.25"),
    "reversed_labels": ("a set's labels", "pairs of sets had the wrong parity"),
    "forgetful_when_restarted": ("restart", "and its repeat with"),
    "corrected_afterwards": ("correction", "corrected pairs had the wrong parity"),
    "corrected_twice": ("correction", "repeated correction had the wrong parity"),
    "first_kept": ("whole set", "its set's Keep, the half at a is still there"),
    "first_released": ("whole set", "its set's Release, the half at a is still there"),
    "no_kept": ("Keep is answered", "a got no Kept"),
    "always_kept": ("Keep is answered", "Kept does not say that a half is gone"),
    "unweighted": ("weights", "a tenth of the weight was drawn"),
    "first_bases": ("streams", "measured pairs had the wrong parity"),
    "unsigned": ("any angle", "tilted basis had the wrong parity"),
    "untilted": ("any angle", "tilted basis had the wrong parity"),
    "timing_alone": ("set timers", "gave a half"),
    "briefly_remembering": ("repeated", "and its repeat with"),
    "undercounting": ("rate", "`attempts` makes the link seem"),
    "uncounted": ("counts", "`attempts` gives no rate"),
    "underexpecting": ("counts", "`attempts` makes the link seem"),
    "no_expiring": ("expire", "gave no test pairs"),
    "left_handed_processor": ("turns are", "qubits turned about"),
    "controls_swapped": ("CNOT", "trials of CNOT gave the wrong bit"),
    "kept_in_z": ("between programs", "second measurements gave the wrong bit"),
    "gone_ignored": ("empty slot", "met an empty slot, and another, gave [0, 0]"),
    "measured_as_moved": ("moved half", "moved pairs measured in X gave the wrong bit"),
    "crashing": ("heralded Bell state", "station.1 failed: ZeroDivisionError"),
    "incomplete": ("start", "its Instrument lacks abandoned, attempts, claim"),
    "unplugged": ("start", "cannot open the device of a:b: KeyError: 'port' ("),
}


@pytest.mark.parametrize("driver", ["simulator", "tabletop"])
def test_a_sound_driver_passes(driver, links_csv, capsys):
    status, output = main(["driver", "check", driver, links_csv]), capsys.readouterr().out
    assert status == 0, output
    assert output.count("ok    ") == len(CHECKS) + 2 + len(programs.CHECKS) * (
        driver == "simulator"
    )


def test_a_plug_ins_processor_gets_the_programs(install, links_csv, capsys):
    install("faulty", faulty="tests.support.faulty_drivers:measured_as_moved")
    assert main(["driver", "check", "faulty", links_csv, "--only", "a processor"]) == 0
    assert capsys.readouterr().out.count("ok    ") == len(programs.CHECKS)


@pytest.mark.parametrize("mistake", MISTAKES)
def test_a_mistake_is_named(mistake, install, links_csv, capsys):
    only, complaint = MISTAKES[mistake]
    install("faulty", faulty=f"tests.support.faulty_drivers:{mistake}")
    assert main(["driver", "check", "faulty", links_csv, "--only", only]) == 1
    assert complaint in capsys.readouterr().out


@pytest.mark.parametrize("decay_ms", [0.5, 2, 10, 700])
def test_a_sound_link_can_serve_the_last_check_however_short_its_memory(decay_ms):
    hardware = link(decay_ms=decay_ms)
    cluster = Cluster([hardware], timing=USUAL)
    for terms in orders_for(hardware.calibration):
        assert run_to_end(cluster, cluster.app("a").order("b", terms)) == ["fulfilled"]


def test_a_driver_says_what_is_wrong_with_its_options(links_csv, capsys):
    assert main(["driver", "check", "tabletop", links_csv, "--option", "poll_ms=soon"]) == 1
    assert "poll_ms is above 0 and at most 10, not 'soon'" in capsys.readouterr().out
