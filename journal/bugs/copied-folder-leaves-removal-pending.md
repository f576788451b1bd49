# A removal that was deployed by a plain copy never became final

**Found by.** an independent test of the fixes to secrets and take-over

**How it showed.** The folder was copied to its host and reloaded there. A later application of the same name read the removed one's outcomes.

**Cause.** The first folder guessed from its own exports and reloads whether a removal had taken effect. The guess was wrong the other way too: a failed export, a refused move, or an export with no reload lost the orders of an application whose tokens were being replaced.

**Fix.** At first `app add` asked the nodes, and guessed for silent ones. In [the present design](../application-generations.md) the host marks the removal itself.

**Test.** `test_only_its_hosts_reload_makes_a_removal_final_at_a_running_node` and `test_only_its_hosts_reload_makes_a_removal_final_at_a_silent_node` in tests/runtime/test_generations.py.
