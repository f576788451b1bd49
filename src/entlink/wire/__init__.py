"""What travels between processes: the message formats and the channel that carries them."""
