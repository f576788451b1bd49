# One lost disk let a removed link's failed order be fulfilled

**Found by.** Model-run testing of removals.

**How it showed.** The receiver's end reloaded first, and failed the order alone. The other end then sealed it. Once the
first had lost its disk and the second had reloaded, the order was fulfilled.

**Cause.** A removal cancelled only running orders, and the catch-up made the seal safe.

**Fix.** At a removal, the requester's end abandons a sealed order unless it could already have told the holder
`complete`.

**Cost.** An order whose last acknowledgement is on its way at a removal fails.

**Test.** `test_a_seal_that_the_receivers_end_never_had_is_not_fulfilled` in
tests/virtual/test_settling_removed_links.py.
