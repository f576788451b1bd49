"""The checks, a module or two for each promise."""
