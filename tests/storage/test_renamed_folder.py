"""A network's folder is renamed while its nodes run."""

from contextlib import closing, suppress

import pytest

from entlink.model.time import SECOND
from entlink.storage.interface import DiskError
from entlink.storage.ledger import open_ledger


@pytest.mark.parametrize("is_renamed", [False, True])
def test_a_renamed_folder_has_all_that_its_ledger_confirmed(tmp_path, is_renamed):
    network, confirmed = tmp_path / "network", [b"earlier"]
    with closing(open_ledger(network / "data" / "a", 3600)) as ledger:
        ledger.checkpoint(confirmed, 0)
        if is_renamed:
            network = network.rename(tmp_path / "renamed")
        with suppress(DiskError):  # A refusal would lose nothing.
            ledger.checkpoint([b"later"], SECOND)
            confirmed = [b"later"]
    with closing(open_ledger(network / "data" / "a", 3600)) as again:
        assert again.recover() == confirmed
