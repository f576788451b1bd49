"""The operator's view of a running network, made only from the public client's operator calls."""
