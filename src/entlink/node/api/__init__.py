"""Where clients' requests arrive: who may ask what, and which link each concerns."""
