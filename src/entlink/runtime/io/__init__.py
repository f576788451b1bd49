"""One process's event loop and sockets."""
