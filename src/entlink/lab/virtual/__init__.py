"""The shipped node, station and client in one process, on a virtual clock, network and disk."""
