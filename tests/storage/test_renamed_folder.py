"""A network's folder is renamed while its nodes run. This is a known issue."""

from contextlib import closing, suppress

from entlink.model.time import SECOND
from entlink.storage.interface import DiskError
from entlink.storage.ledger import open_ledger
from tests.support.open_bugs import fails_if


@fails_if("is_renamed", "the ledger makes the old path again, and moves there")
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
