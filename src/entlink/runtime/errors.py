"""What can go wrong in setting up and running a network."""


class NetworkError(Exception):
    """A network cannot be made, read, changed or run. The message tells the operator why."""


class PartFailed(NetworkError):
    """One part cannot start or reload. The others run on."""


class NotReady(NetworkError):
    """Some links did not come into service in time."""
