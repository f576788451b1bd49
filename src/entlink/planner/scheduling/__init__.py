"""What the link does next for the orders that it has admitted."""
