"""A link's replicated orders: their records, the log, catching up and replication."""
