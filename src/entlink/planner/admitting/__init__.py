"""Whether an order gets in, where it goes, and what a refusal offers."""
