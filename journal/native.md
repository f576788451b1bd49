# Why the channel is in C

A node sleeps nearly always and wakes with cold caches, so each line of Python on a datagram's path is dear
([cold-turns.md](cold-turns.md)). Every message crosses the channel, most of them twice. So the channel and the
loop around it moved to one small C module. The protocol, the policy and the handshake stay in Python.

| Commit | What moved | Gain |
|---|---|---|
| 7b8d4d5 | A channel's sessions and streams, and the bounds on remote clocks | A message costs about a third of the CPU, as below. Its gain on the metro was not recorded. |
| 3f49a53 | Sleeping, reading the clock, and reading and writing datagrams in batches | 7% of the metro's CPU, as that commit records |

## The channel, before and after

`python -m benchmarks.channel_and_ledger DIR` at 7b8d4d5 and at its parent: three alternating runs on a shared
32-core virtual machine with Python 3.11.7. The script's last part, on the ledger, fails at both commits.

| CPU for | Python | C |
|---|---|---|
| An urgent message and its acknowledgement, at both ends | 18.5 to 20.3 µs | 5.4 to 7.1 µs |
| 20 MB, with no loss | 0.24 to 0.29 s | 0.16 to 0.19 s |
| 20 MB, at 10% loss | 0.18 to 0.25 s | 0.12 to 0.16 s |

These are hot loops, so they do not show what a cold process saves. Both sent the same number of datagrams, and
virtual replays gave the same history before and after, byte for byte.

## What it costs

- Installing from source needs a compiler and Python's headers. The module keeps to the stable ABI, so one
  wheel serves Python 3.11 and later.
- It links no other library, and has no cipher of its own: it calls the AES-GCM of `cryptography`.
- C reads bytes from the network. `tests/wire/test_fuzz.py` plays a peer that has the keys and says anything, and
  `make sanitize` runs it with checks on memory and overflows.
- Clients keep their clock in Python, so that they need no native code. That clock is therefore written twice.
