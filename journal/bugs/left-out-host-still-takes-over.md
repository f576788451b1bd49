# A host that had missed an upgrade took a node over

**Found by.** an independent test of the fixes to the network's files

**How it showed.** A standby that was paused during `upgrade --force` later started a lost host's node with 0.4.0. The link stayed down, even once the lost host was back.

**Cause.** The standby decides by 0.4.0's rules, which do not know that it is unfit.

**Fix.** Those rules need a neighbour's word that it has the link's whole history. An upgraded host now withholds that word while the lost part's standby has missed an upgrade. A neighbour that has missed the same upgrade still gives it, and its link then serves. The next `upgrade` mends the others.

**Test.** `test_a_host_that_was_left_out_gets_no_witness_for_a_take_over` in tests/takeover/test_edits_before_upgrade.py.
