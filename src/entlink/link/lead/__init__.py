"""What only the leading end of a link does: admit, arm, commit and end orders."""
