# A move that had happened said that nothing was changed

**Found by.** An independent test of the fixes to moves.

**How it showed.** A member of etcd took the new version, and its answer was lost. `move` told the operator to run it again, which moved the node back.

**Cause.** The request was repeated at the next member, which refused it. The new check against simultaneous moves then took the command's own version for another's.

**Fix.** After a refusal, the command sees whether etcd's latest version descends from its own. If etcd does not answer at all, the error says that the move may still take effect. The command has then ended its drain.

**Test.** `test_a_move_succeeds_if_etcd_takes_it_and_refuses_the_repeat` in tests/takeover/test_lost_hosts.py.
