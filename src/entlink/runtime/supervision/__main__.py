"""Starts the launcher."""

import sys

from entlink.runtime.supervision.launcher import main

if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
