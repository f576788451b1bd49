# Voids in doubt, and handing in

## The problem

A void told an application that the other end lacks some of its pairs. Nodes had two sources for one: the other
application's own report of a loss, and the absence of its acknowledgement. The second is no evidence. These all made a
node void pairs that both applications had saved:

- a client that closed while its node was down, which voided 2,048 of 2,048 pairs on real processes;
- a client on another machine that was cut off for the retention time;
- two old disks, whose new clients reported as lost what their predecessors had been given.

Earlier fixes had chosen, case by case, between a void that might be false and silence that might hide a one-sided pair.
Nodes stayed silent after both had restarted, after a removed link lost a disk, and after a peer left the network. That
took a note on the record (`forgetful`), a flag on the order and a hook in `restore`, and five expected failures were
left on the two sides of the choice.

## Why no node can choose

Take a receiver that is sent a block and closes while its node is dead. In one run it saved the block first, and in
another it did not. Every node and disk is the same in both. A void is false in the first run, and silence is wrong in
the second. Only "the other end may lack these pairs" is true in both.

## The rule

An end always voids what its application has not acknowledged when it stops waiting. A void is *certain* in two cases:

1. This process saw the pairs made, and sent them to no client.
2. The order's only client at that end reported them lost. For pairs from before a restart of both nodes this does not
   count, since old disks may have forgotten another client.

Every other void is in doubt. `node/service/losses.py` has the rule, and `in_doubt` on a lost block shares it.

## How the doubt is stored

| Option | Verdict |
|---|---|
| A field on `Lost` | Clients of 0.3.0 reject unknown fields in a `Lost`, and send those runs back in `ack`. |
| A second list of runs for each end | It needs its own bound and its own settling. A void run that is split in two also needs the IDs at the cut, which a node may no longer have. |
| One position, before which every void is in doubt | A single late doubt would cover all the earlier voids of a long order. |
| One span of positions for each end | Chosen. It is two numbers, it only grows, and so two copies merge by their hull. |

A whole run is in doubt if it touches the span. So the mark errs only towards doubt: a certain void next to a doubtful
one, or between two, is marked too. A successor's late pairs are in doubt even if only it was sent them, because a node
does not record which client it sent each pair to. Applications discard both kinds, so that precision was not worth a
field.

A void in doubt is never taken back. The other application may have acted on it.

## Handing in

`close` cannot wait for a dead node, so it returns its last acknowledgements, cancels and verdicts as `Unrecorded`
values. A later client sends those same lines and then `sync`.

| Option | Verdict |
|---|---|
| Return cursors, and let a later client `resume` | A resumption takes the order over, needs both nodes, is refused for stored orders, and carries no cancel. |
| Open a second connection under the closed client's ID | It needs no change in the node. But each hand-in would need its own dialling and TLS, in both clients. |
| Send the lines from the later client | Chosen. Nodes already took `ack` and `cancel` from any client of the application. `verdict` now names the client that gave it, and `cancel` names the order by `opened`. |

A node that has yet to catch up answers `sync` although it holds some requests only in memory, or has dropped an `ack`
for an order that its empty disk lacks. `close` would then have returned nothing. So the answer lists the links that are
`behind`, and the client counts nothing on those as recorded.

## A wrong guess

It seemed that a holder could fulfil a measured order and save its last block afterwards, so that a fulfilled order
would need a last acknowledgement too. A test of that could not reach `fulfilled`: the lead seals a measured order only
once both applications have acknowledged every pair. So a fulfilled order that is not standing has no voids beyond those
that were reported, and nodes add none.

## How it is checked

The audit used to excuse any false void once the other application had been killed. Now it excuses only one in doubt, and
only after a fault that can lose an acknowledgement. With the mark removed, the search finds `false_void` in about one
seed in 200 of the draw `closing`. With `hand_in` doing nothing, it finds `handed_in_pair_voided` in about one in 100.
