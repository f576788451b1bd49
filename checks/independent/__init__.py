"""A black-box check of entlink, written from its documents alone. See README.md."""
