"""How likely an order is to finish in time."""
