"""The client library.

`session` holds the whole protocol and does no I/O. `connection` runs a session on a socket.
`calls` spells out each call that waits, once, for both `aio` and `blocking`.

`stages` lists the states of an order, `order` is its record, and `live_order` moves it along.
"""
