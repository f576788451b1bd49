"""All the code that knows about the disks of earlier releases."""
