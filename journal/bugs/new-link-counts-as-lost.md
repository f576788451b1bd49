# A new link of a moved node needed a store after a power cut

**Found by.** A test on real processes.

**How it showed.** A link was added to a node that had once moved. After a plain power cut, with the recorders late, it refused every ID that an application chose.

**Cause.** Two empty disks count as lost once an end has been elsewhere, as the network file does not tell a new link from one that was vouched for. The disks [keep such a loss](restart-forgets-a-known-loss.md) for the retention time.

**Fix.** Once every store has said that it knows no earlier past, the disks note that the loss is dismissed. Until that first answer the link still refuses own IDs, which is a known issue.

**Test.** tests/virtual/test_new_links_of_moved_nodes.py.
