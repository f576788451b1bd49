# Earlier disk formats live in one package

## The problem

The wire and the disk shared one set of positional records, and those same types read every earlier format. So a field could only be
added at the end, with a default, and never removed. Three were dead. Naming an order's stages and storing its reservation both needed
to replace fields. Code for earlier releases stood in four packages, and the `Disk` protocol had a method that only format 1 used.

## The options

| Option | Why not, or why |
|---|---|
| Store records by field name | Every record and datagram on an order's path would grow, and a field that changes its meaning still needs a conversion. |
| Give the disk a copy of every wire type | Each fact would be converted as it is logged, which costs every order, and nearly all the copies would be the same. |
| Convert an archived order when it is read | A start would be quick. But the archive would hold two formats for the retention time, and every read would have to know of both. |
| **Convert the whole folder once, before the ledger opens** | The running node knows one format and pays nothing. This was chosen. |

The first three were weighed on paper, and not built. The conversion took 3.0 s for 200,000 archived orders of 390 bytes, on one core and
a memory file system. An ordinary start of that folder takes 0.14 s. A start of a converted folder pays two reads of 15 bytes.

## The design

- `upgrade/released.py` has frozen copies of the types of 0.3.0. Formats 1 to 3 only ever added fields, so one set reads all three.
- `upgrade/conversion.py` passes every field by name. A generic copy by name would be a tenth as long, but would silently give a new
  field its default. This way the type checker points at the line.
- The converted orders are appended after the old archive's end, and one checkpoint moves the archive's start to them. That reuses the
  ledger's only atomic step. A staging folder and a swap would have needed their own recovery, and would not have erased the old logs.
- A file of the old archive that cannot be read stops the conversion. A running node would try it again later, but then nothing could
  convert its orders.
- Entries that never leave a node have their own module, `link/history/entries.py`. Facts that both ends share stay one type.

## How it is tested

The fixtures were written by 0.3.0 itself, before anything changed. One is a sample of log entries from 480 searched seeds, picked so that
each field is in use somewhere. A test compares them field by field after the conversion. Another cuts the power, or fails a write, at
every step of a conversion of each format, and again during the next start. A third starts a whole network of 0.3.0 on real processes.
