# Stored reservations

## The problem

Every epoch emptied the policy, and planned each open order again as if it were new: with the delays of that moment, the
narrowest usual margin and a fresh look at where it fitted. A model-labelled count of the bug journal put 17 bugs down to that.
Each had been mended by keeping one more fact.

| Kept | Where | Bug |
|---|---|---|
| `allotted` | record | [a booking shrank](bugs/restart-on-dim-link-shrinks-booking.md), [a ration shrank](bugs/raised-reserve-starves-rationed-order.md) |
| `behind_ns` | record, each grant, memory | [a small order went last](bugs/epoch-puts-small-order-last.md), [a lost place came back](bugs/restart-returns-a-lost-place.md) |
| `overlooked`, `placed_until` | record, memory | [a waiting set was taken to have lapsed](bugs/lead-restart-lapses-waiting-set.md) |
| `taking`, `first_delays` | record, memory | [a plan for a late reader](bugs/restarted-lead-plans-for-late-reader.md), [a plan for a slow spell](bugs/spell-stays-in-restored-plan.md) |

A restarted lead still had to guess from stamps which orders had lost their places.

## The design

A record has one immutable `Reservation`. It holds the inputs of the order's plan and its place, so the plan is a function of the
reservation and the link. On an unchanged link every restart gets the same plan. A new calibration, rate or fidelity gets a new one by
the same path.

Losing a place is a decision like any other, `Reserved`. It is published before the admission that relies on it, in the same log, so
no disk has that admission without it. The lead therefore guesses nothing, and inserts every held place without judging it.

| Option | Why not |
|---|---|
| Keep the policy's objects through an epoch, and rebuild only after the lead restarts | Considered, not built. It is two paths, and the rarer one is the harder. |
| Store the plan itself | Considered, not built. A plan has a gathering law and depends on the link, so a new calibration would still need its inputs. |
| Two states, held and lapsed | A returning order would go back to its old rank. A set could then stand first in line, unable to gather beside holds that were let through while it was away. So `VACATED` is a state too. |

## What failed

- **Storing the delays as they are** made each admission about 125 bytes longer by estimate. The channel repeats all that is unacknowledged only up to
  512 bytes, and an admission was already near that. Each delay is now one byte, and the whole reservation about 25.
- **Working out a ration again.** A restored order was rationed beside a long hold that had been admitted after it, and failed. The reservation keeps the
  qubits that it was planned beside.
- **Restoring with the small reserve for newcomers.** A booking then got in beside a long order, where before the restart it would not have.
  The reservation keeps that fraction too.
- **Going on with the margin of the admission.** A calm link's plan is slower, and a restored order has lost time. In 240 random mixes of 12 orders with two
  restarts each, 1,935 orders were fulfilled and 6 failed, against 1,961 and 3 before. With at most a busy link's margin it was 1,955 and the same 3.
- **Widening every grant's margin** when hand-overs had doubled since the admission. It changed runs with no fault: a modest application beside a
  long order got 67% in one seed, where it had got 96%. Only an order from an earlier epoch gets the wider margin.
  It must, as [an earlier attempt](bugs/spell-stays-in-restored-plan.md) had shown. The wider margin is for one grant, and the forecast stays as it was reserved.

## How it was checked

A longer record moves some datagrams over the 512 bytes, which shifts every later random draw. So seeded traces differ. With that threshold raised to
1,300 bytes in both trees, a run of 60 mixed orders had the same trace, and 16 seeds of the modest application had the same results.

The shift exposed two tests that had passed by luck. On 0.3.0, one passed with 4 of 20 seeds, because it killed a client 1 ms after a step that takes 0.9 to 1.2 ms.
It now waits for the step. The other passed with 6 of 10, on 25 orders. It now takes the mean of six seeds, with the same bound.

Fulfilled orders in `entlink bench --virtual`, for three seeds of each scenario, with no violation in any:

| Scenario | 0.3.0 | With reservations |
|---|---|---|
| `overload` | 17,053; 17,093; 17,028 | 17,101; 17,091; 17,000 |
| `uneven` | 20,140; 20,103; 19,976 | 20,115; 20,124; 20,015 |
| `crowded` | 14,573; 14,575; 14,626 | 14,601; 14,572; 14,574 |

## Costs

- An order that loses its place costs a sync at each end, and another if it lapses or returns.
- An open order of an earlier release kept no delays. It gets usual ones, and wider margins if the link is far slower than those.
- A booking's progress, an order's unused allowance of risk and a standing order's credit are not stored. They start afresh in each epoch, as before.
- The change took only about 100 lines from `policy/` and `link/`, where 500 were hoped for. The rebuilding was small beside the rules of admission, which it left alone.
