"""A central node: the processes and sockets around the protocol."""
