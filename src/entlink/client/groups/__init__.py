"""Groups: sets on several links, which are all good at one instant. This package does no I/O.

`rounds` has the timetable and the chance, `gathering` runs one group, and `handing` delivers it.
`offers` looks for a refused group's counter-offers, and `asking` is how they all wait.
"""
