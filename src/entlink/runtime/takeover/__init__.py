"""Takes over the parts of a lost host, with no operator. docs/take-over.md has the rules."""
