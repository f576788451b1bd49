"""The scenario's applications, and the processes that run them."""
