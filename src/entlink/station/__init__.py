"""The heralding station: it matches both ends' arms, and numbers and reports the successes."""
