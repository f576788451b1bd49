"""Judges records against PROMISES.md. It imports nothing from entlink."""
