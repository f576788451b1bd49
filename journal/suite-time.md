# The suite's time, and two cores

`make test` took 6.5 minutes on 32 cores, as it used only eight processes. Nobody had run it on two cores for a long time.
All figures here are from a machine that had much other work.

| What we found | What we did |
|---|---|
| The tests add up to 56 minutes, and none takes much over one. | They run in up to 24 processes, and the longest start first. We have not timed that on a quiet machine. |
| With `PYTHONDONTWRITEBYTECODE` set, each process that a test started compiled the package. | `make test` unsets it. |
| A full garbage collection took 173 ms in a test's process, and a hand-over may take 200. | The collected tests are frozen, and garbage is collected before a network starts. |
| In most runs, one test's first order was refused for `delay`. | The `cluster` fixture waits until a quote is good. |

We did not split the longest tests. Each holds a mean or a median over many runs to a floor, so its parts would need lower floors. Their profiles show only the simulation itself.

## The refusals

We first blamed the collector, but they went on without it. The lead's figures showed round trips to the hardware of 40 to 100 ms, so the refusals were true.
A new link has timed little but its greetings, which were sent while all parts were starting. With six processes on two cores, 19 of the client's tests had a failure
in 4 of 14 runs before the fixture waited, and in 1 of 10 after. That is too few runs to size the gain, and a stall in the middle of a test can still fail it.

## What two cores found

- `examples/bbm92.py` gave no key. That was luck and not speed: six passes of Cascade left errors in 6 of 1,000 runs, and sixteen left none in 4,000.
- A refused request left the qlink tests waiting for five minutes. They now fail sooner, and say why.
