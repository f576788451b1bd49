"""What tests and measures the service. A running network needs none of it but scenario files."""
