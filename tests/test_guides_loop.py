"""The guide's standing order carries on past a call that its node does not answer."""

from unittest.mock import MagicMock, Mock

import entlink
from tests.test_docs import blocks


def test_the_loop_goes_on_to_the_next_period(monkeypatch, capsys):
    (program,) = (text for _, text in blocks("docs/applications.md") if "# loop.py" in text)
    monkeypatch.setattr(entlink, "Client", connect := MagicMock())
    alice = connect.return_value.__enter__.return_value
    alice.create_standing.return_value = [Mock(lost=False, period=period) for period in range(2)]
    alice.measure.side_effect = entlink.NodeUnreachable("it is down"), [1]
    exec(program, {})
    assert capsys.readouterr().out == "period 1 [1]\n"
