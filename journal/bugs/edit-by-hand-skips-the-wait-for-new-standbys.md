# A move by hand does not wait until a new standby is known

**Found by.** an independent test of take-over

**How it showed.** The folder of `b`'s host was copied. While the spare and `a`'s host were down, `a` got a new standby, and was moved
there by editing its `host` and reloading. So was `b`. With etcd down and the new hosts paused, `b`'s former host started from the
copy, beside the two that had been down. The link then served in both places, and one ID was fulfilled in each, with different terms.
The restored host waits if the spare has heard of the new standby, or if a new host answers.

**Cause.** Only `entlink move` and the wardens read the notice `untold`. `untold_after` takes any change of a node's host for the
operator's word, although `reload` gives no warning.

**Fix.** A host [no longer takes the word of others](../start-without-etcd.md) that its folder is its latest. Its own machine must
remember that, so it does not matter who has heard of a move.

**Test.** tests/takeover/test_starts_without_etcd.py.
