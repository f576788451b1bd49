"""Ticket books, which take the disks off a short order's path. journal/tickets.md has the rules."""
