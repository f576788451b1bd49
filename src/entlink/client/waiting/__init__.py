"""Calls that wait for room: their lines, the pace of their tries, and what kept them out."""
