"""One end of one link's protocol. It knows orders and pairs, but no client."""
