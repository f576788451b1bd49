"""The record store: one row for each order, and the sums from which usage is read."""
