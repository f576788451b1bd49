"""Read a `links.csv`, for a program that sets up a network of its own."""

from entlink.lab.scenario import read_links

__all__ = ["read_links"]
