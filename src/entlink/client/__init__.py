"""The client library.

`session` and `conversation` hold the whole protocol, with no I/O. `connection` runs it on a socket.
`calls` spells out each call that waits, once, for both `aio` and `blocking`.

`stages` lists the states of an order, `order` is its record, and `live_order` moves it along.
"""
