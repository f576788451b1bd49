"""Starts the launcher."""

import sys

from entlink.runtime.parts import hot_names

if __name__ == "__main__":
    names = hot_names.gather()
    from entlink.runtime.supervision.launcher import main

    main(*map(int, sys.argv[1:]))
