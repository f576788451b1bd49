"""Runs a node as several processes. `node/workers/` has their logic, and this their I/O."""
