# Named states for the client's order

## The problem

The client's order had 46 fields, of which 20 were booleans, and the session and the order book assigned some of them
too. Nothing said which combinations could occur. `events` and `order` imported each other, and `session.py` had 593
lines and five jobs.

## What was chosen

Four small enumerations in `client/stages.py` replace ten of the booleans: a `Stage` with a table of moves, a `Role`, what
the order `Awaits`, and what is known of a `Cancel`. Every move asserts the table and the order's invariants. The other
ten booleans are facts that vary independently, such as which end this is, so they stay.

| File | Job |
|---|---|
| `order.py` | the record that events carry, and the one method that changes its stage |
| `delivery.py` | hands pairs and voids over, and acknowledges them |
| `live_order.py` | moves the order as the application, the clock and the node act |
| `questions.py`, `leavings.py`, `book.py` | what the session used to do itself |

The traces of 100 seeds of each of the 8 draws were the same before and after.

## What was considered

- **Functions on a plain record,** in place of the two subclasses. That needs no cast where an event's order comes back
  to the session. But a standing order overrides 13 methods, and each would have become a branch.
- **One enumeration for stage and role.** An order that has ended still needs its role, since its holder repeats the
  verdict for old disks. The product has 27 members.
- **"Displaced" as a fourth role.** A holder of a stored order and an heir can both be displaced, so it is not one.

## What it did not gain

The aim was to delete about 300 lines. The client grew by about 180 instead. The booleans had cost little code, since
each was tested in one or two places, and the table, the assertions and the new files' imports are all additions. Taking
lines out needs less behaviour: the four tables of ended orders in `book.py` are the place to start.

An order of 8 stored pairs costs the session 12% more bytecodes, and about 41 µs where it cost 35 on the same busy
machine. Half of those bytecodes are the assertions in `_move`, and most of the rest are properties that were fields.
