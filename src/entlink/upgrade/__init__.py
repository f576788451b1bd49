"""All the code that knows about earlier releases: their disks, and their clients."""
