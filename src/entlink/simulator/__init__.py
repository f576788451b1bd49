"""Nature's stand-in: photons, memories and outcomes. The protocol cannot import it."""
