"""Starts the launcher, which is imported late so that the nodes' code is loaded compactly."""

import sys
from importlib import import_module

from entlink.runtime.compact import load_compactly

if __name__ == "__main__":
    load_compactly()
    import_module("entlink.runtime.supervision.launcher").main(*map(int, sys.argv[1:]))
