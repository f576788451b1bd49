"""What is made from an audited replay: results, figures, a summary and a page."""
