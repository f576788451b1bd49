"""Every call of the two clients, written once as `Steps`. See `reader`."""
