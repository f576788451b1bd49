"""One node in several processes, each of which owns some of its links. See docs/hubs.md."""
