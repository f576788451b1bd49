"""What applications see: connections, requests, hand-over and reports."""
