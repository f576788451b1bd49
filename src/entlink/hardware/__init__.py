"""What the service asks of quantum hardware: each end's device, and the station's optics."""
