# Who owns a node's drain

**The problem.** A node had one drain, in memory. Each command set it, and guessed what to put back if it failed. Five bugs came of that:
the drain outlived a command that was killed, cut off or overlapped, and it ended too early if etcd was slow or the node restarted.

**The choice.** A node now has three drains, and obeys the strongest.

| Drain | Who asks | When it ends |
|---|---|---|
| Plain | An operator | When it is undone, as before. |
| `until="closed"` | `move`, `restart`, `stop` and `restore` | With that command's connection. |
| `until="moved"` | `move` just before it writes | With the incarnation, when the move has surely failed, or by `drain --undo`. A warden that sends a node back asks for it as `until="restarted"`, which also ends with the process. |

**Options that were weighed, and not built.** A term that the command renews needs a thread in each command, and lapses under a starved one.
Writing the drain into etcd does nothing for a network without it.

**What is left.**

- A command that dies between the last drain and its write leaves the node drained. The node cannot tell that from a write that etcd has yet to make.
  [One fence was tried](bugs/killed-move-leaves-node-drained.md). Another was only designed: the write would depend on a leased key of the command, and a warden would end the drain once that key is gone. A repeated move can begin between
  the warden's reading and its request, and so lose its own drain. Each drain would therefore need a name, also in its note. Without etcd there is nothing to fence.
- A suspended command keeps its connection, and so its drain. `drain --undo` fails and says so.
- The note for a restart was at first not synced, and left out with take-over. That was [a bug](bugs/restart-undoes-the-drain-of-a-move.md).
- A node of 0.4.0 refuses `until`, so commands still use its one drain. It does not report its pause either, and `move` once waited for that for ever.

**A wrong guess.** With the pause put last, `move --timeout 0 --force` never succeeded. The pause's half second had also been the time in which neighbours answered. A move now waits at least that long.
