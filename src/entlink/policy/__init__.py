"""Which orders a link admits, and the chances that it states for them."""
