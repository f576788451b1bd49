# Four small mismatches with Linux

| How it showed | Cause | Fix |
|---|---|---|
| Under `stty tostop`, one node's death took the other links down. | The launcher and the nodes are a background group, which the terminal stopped when the launcher wrote of the death. | The launcher starts with `SIGTTOU` blocked, and the parts inherit that. |
| A node that waited for `entlink start` ignored `docker stop`. | A container's first process gets only the signals for which it has a handler. | As process 1, every command has a handler for `SIGTERM` before it loads its code. |
| `init` accepted the host `fe80::1%lo`, on which no part could listen. | Such an address needs an interface, and each machine names its own. One network file cannot say that. | A link-local IPv6 host is refused, and so is a multicast one. |
| By systemd's manual, one part that is killed for memory stops the whole unit. This was not tried. | That is the default `OOMPolicy`. | `entlink@.service` says `continue`, and the launcher restarts the part. |

**Test.** tests/runtime/test_linux.py, and tests/runtime/test_setup.py for the hosts.
