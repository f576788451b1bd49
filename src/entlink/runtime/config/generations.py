"""An application's ID goes with its token, so a move has no removals to carry."""


def keep_removals(*_: object) -> None:
    pass
