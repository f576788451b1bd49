# Two refusals of programs were not final

**Found by.** Reading, and then the virtual cluster.

**How it showed.** A repeat of a refused `ref` was run, after the programs that had followed it.

**Cause.** The `busy` for a removed namesake was sent before the `ref` was noted. Any other refusal left no note on its qubits when it dropped out of the node's last 1,024 answers.

**Fix.** The namesake's answers are dropped at once, and its `busy` goes through `_refuse`. That leaves the same notes as a program that starts.

**Test.** tests/virtual/test_repeated_programs.py.
