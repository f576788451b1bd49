# When a node may say that an order does not exist

## The problem

Three answers decide an outcome from an order's absence. `unknown` to a `resume` makes a holder say `failed`. `recorded` makes it stop
repeating its verdict. `ok` to a `cancel` promises that the order will not go on. A node gave them as soon as it had caught up once, and at
once for a link that it did not know. Model-run testing showed [two ways](bugs/node-out-of-date-fails-running-order.md) in which such an order
was then fulfilled.

## Options

| Option | Verdict |
|---|---|
| Answer only while the peer has been heard lately. | Rejected without building. A process can be frozen between the check and the answer, and a thawed one first reads old datagrams. |
| Ask the peer about each name. | Not built. It needs a message for each request, and tells no more: the channel keeps its order, so any answer comes behind the peer's facts. |
| Ask for an echo, after the request came. | Chosen. One is under way at a time on a link, and it serves every request that was waiting when it left. It uses no clock but the asker's own. |

An answer from absence now takes one more round trip between the nodes. An order that the node has asks for no echo, and the budgets
of tests/virtual/test_budgets.py did not move.

## What had to be kept

- **Refusals on a dead link.** A refusal of an ID that another client may have used is no longer `final`, so its client sends a verdict. If
  those waited for the peer, 4,096 of them would [break the connection](bugs/refusals-break-connection.md). But a verdict names its request by `submitted`.
  A request that was first sent on this connection has reached no other node, so its refusal here is all that there is to know, and
  the verdict is answered at once.
- **Secrecy.** Another application's order waits for the echo too. Otherwise the wait would show which names exist.
- **Clients of earlier releases** ignore `catching_up` as an answer to `resume`, and do not ask again. So a `resume` waits in the node, and does not
  get that answer. For a link that the node lacks there is nowhere to wait, so the node hangs up when it gets a new link.
- **A cancel is not kept waiting** for a silent peer. It gets `busy` after the channel's 100 ms.

## Wrong guesses

The first design covered only orders that the node lacks. But a node that has an old copy of an order also says `unknown`, to a client that has seen
more pairs than that copy has. That answer now waits too.

## A cancel that finds nothing

A cancel that names no peer cannot ask a neighbour that the node has never heard of. A node with an old file and a node of a network that never
had the link are the same in every respect, so they must give one answer, and it must be true of both. The same holds of a disk and a file that both say that the link is removed,
when it has since been added again.

| Option | Verdict |
|---|---|
| The error `invalid`, as for other unknown names. | Rejected. The manual of 0.3.0 lets a program cancel an ID that it saved and never placed, so every such program would raise on a sound network. |
| Remember the name, and cancel its order when a link appears. | Rejected without building. The note would be on one disk only, so `ok` would still not hold after every fault. |
| `ok` says `unknown`, and lists in `asked` the peers that gave their word. | Chosen. It claims nothing of any other link, and a removed link with no peer to ask is left out. Programs of 0.3.0 run as before. One that relies on a cancel by name must read the result, and the changelog says so. |

## A holder that does not say when its order was opened

A removed link answered from its own disk, unless the holder's `opened` showed the disk to be old. A JSON client need not send `opened`, and was then told `unknown`. A verdict was told `recorded`
even with it. No `opened` now counts as the latest possible, for both requests. Where the peer is gone for good and the disk lacks the order, such a holder now fails at its deadline and not at once.

## What stays

An order that a client placed before its present connection may have reached another node, so the verdict on its refusal does wait for the peer. A client
that reconnected with 5,000 such orders for a dead link was hung up on once, and then went on. Holding those orders back in the client would avoid that,
but would leave all but 256 of them with no answer until their deadlines.
