# The other end's handle gave wrong bits

**Found by.** Model-run testing of a program that holds both ends' clients.

**How it showed.** The requester's `measure(block, phi_plus=True)` was given the receiver's block. It raised nothing, and
about half of 60 outcomes differed between the ends.

**Cause.** Both ends share a pair's ID, so the node acted on this end's qubit. The handle said that its end applies no
correction, so the library applied none.

**Fix.** A handle has an `owner`, and every call that takes handles refuses a foreign one before it sends anything.
`at_requester` alone would have missed another application at the same node, and a third node's client. A handle that
was saved without an `owner` is checked by `at_requester`.

**Cost.** Two comparisons of strings for each pair in a call.

**Test.** tests/client/test_handles.py.
