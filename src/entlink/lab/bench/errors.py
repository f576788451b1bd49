"""What can go wrong in a replay, as opposed to in the service that it measures."""


class BenchError(Exception):
    """A replay cannot start, go on or be merged. The message says why."""
