"""What the records say happened. The checks of the promises rest on it."""
