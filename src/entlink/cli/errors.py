"""How a command fails."""


class CommandError(Exception):
    """An expected failure. Its message is printed without a traceback, and the exit code is 2."""
