# A qlink receiver gave false bases to the bits of an inherited order

**Found by.** Model-run testing of the connectors on real processes.

**How it showed.** A receiver that measured in X and Z was killed, and was started again with `receiver_basis=CHSH`.
The old order came back to it, and all 4,000 responses named ZPLUSX or ZMINUSX. Neither end saw an error.

**Cause.** The adapter took the names from its own setting, and indexed them with `block.bases`. Those index
`block.basis_set`, which was fixed when the order was first accepted.

**Fix.** The adapter names each basis of the block by its axis. If qlink has no name for an axis, the adapter cancels the
order and gives its pairs up, so both ends expire them. The commands already printed the block's own bases, and
`bbm92.py` reads only the order that it has just placed.

**Cost.** A few comparisons of axes for each block.

**Test.** `test_an_inherited_order_s_bases_are_named_as_they_were_measured` and
`test_pairs_in_a_basis_that_has_no_name_are_expired_at_both_ends` in tests/client/test_qlink.py.
