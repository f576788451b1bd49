"""The recorder's process, and the way in which commands ask it."""
