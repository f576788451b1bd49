# How messages cross the network

*The design still holds, but its code is now [in C](native.md) and retransmits sooner. Commit c0a837b has the Python one.*

A sensing order has 200 ms in all and its hand-over has 3 ms, at 1% loss. TCP's shortest
retransmission timeout is 200 ms. Waking a process costs about 150 µs of CPU, against 13 to 17 µs
for all the Python in a sealed message and its acknowledgement, so the design counts wake-ups.
Figures are from `benchmarks/channel_and_ledger.py`; its network is virtual, with a 0.2 ms round
trip and independent losses.

## Send once or twice

| 20,000 isolated messages at 1% loss | Later than 3 ms | Datagrams each |
|---|---|---|
| Once, acknowledged lazily | 200 | 2.03 |
| Twice, acknowledged at once | 4 | 3.02 |

An order crosses the network several times, so 1% late on each crossing would own the p99. The
copy follows the original at once and is dropped by its number before decryption. The sender
chooses, since only it knows what lateness costs; the lazy way later became `Pace.TWICE`
([wake-ups.md](wake-ups.md)). Losses that come in bursts
would take both copies, and then the 4 ms retransmission is the floor.

## A stream, rather than messages that are safe to repeat

Making every message carry enough state to survive loss and reordering spreads that reasoning over
the whole protocol. An ordered stream keeps it in one place. Its cost is that a loss delays what
follows, which is why small unacknowledged data rides in every later datagram. The other way was
not built.

Acknowledgements reuse the replay window: the newest number and 64 bits. A datagram counts as lost
as soon as a later one is acknowledged, with no allowance for reordering, since a needless repeat
is cheap and a wait is not.

| 20 MB, window of 32 datagrams | Time spent waiting | Datagrams |
|---|---|---|
| No loss | 96 ms | 15,272 |
| 1% loss | 116 ms | 15,429 |
| 10% loss | 258 ms | 16,993 |

On real loopback sockets with default buffers and both ends in one process, it took 0.22 s.

## The handshake

The first sketch had three messages: knock, offer and confirm. A confirmation that a restarted
listener no longer recognises then needs a fourth. Letting every greeting state its sender's
challenge and session needs one format and one rule: adopt only a session that is built on your
current challenge, then change the challenge.

Two details came from walking through failures. The session ID includes a proof of the secret, or
a rotation in mid-handshake would leave the ends agreed on a session with different keys. And the
dialer may send before the listener has the keys, so it probes once the listener confirms;
otherwise a lost confirmation would delay a lazy message by 650 ms.

## Shared ticks

Lazy acknowledgements and keep-alives go at multiples of a period, so that one wake-up serves all
of a node's channels. All the nodes on a machine read one clock and would wake together, so each
node's name sets its phase. That choice is reasoned and has not been measured.
