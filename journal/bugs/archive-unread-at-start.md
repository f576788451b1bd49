# An archive that a start could not read was forgotten

**Found by.** The seed search: `lifecycle` 172.

**How it showed.** Three reads failed as a node started, and its peer then lost its disk. Both ends said `unknown` of
fulfilled orders that were whole on the first disk.

**Cause.** A file with no listing that could not be read was taken for damaged. The peer was asked for its orders, and
the file was never read again.

**Fix.** The file is tried twice a second. Until it is read, or a peer that has all that was archived has sent them, or it expires,
both ends say `catching_up` of names that they lack.

**Cost.** Meanwhile the link admits no order, as it could not tell a repeat. Deleting the file ends that.

**Test.** `test_the_only_archive_is_read_once_it_can_be` and the next two in tests/virtual/test_disk_trouble.py, and
that seed.

**What else was considered.** Refusing to start would bring back
[unreadable-archive-stops-node](unreadable-archive-stops-node.md).
A first mend tried every 2 s, and wanted a peer with every filing. Seed 3053 then recovered too slowly.
Seed 8432 did so for single entries that a catch-up could not read, which are now tried as often.
