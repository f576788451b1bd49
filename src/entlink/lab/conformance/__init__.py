"""The test that a lab runs on its hardware driver."""
