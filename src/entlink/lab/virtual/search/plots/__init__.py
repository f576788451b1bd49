"""The draw `limits`: plots of orders, windows, limits and restarts, judged by the guarantees."""
