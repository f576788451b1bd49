# A new link of a moved node needed a store after a power cut

**Found by.** A test on real processes.

**How it showed.** A link was added to a node that had once moved. After a plain power cut, with the recorders late, it refused every ID that an application chose.

**Cause.** Two empty disks count as lost once an end has been elsewhere, as the network file does not tell a new link from one that was vouched for. The disks [keep such a loss](restart-forgets-a-known-loss.md) for the retention time.

**Fix.** The network file names the incarnations with which a link was first made, as `first_ends`. Their empty disks are no loss. An earlier fix let the stores dismiss the loss afterwards, which still refused own IDs until they had answered.

**Test.** tests/virtual/test_new_links_of_moved_nodes.py.
