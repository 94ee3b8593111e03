"""What all replicas must share to build the same block: settings, rules and the order of rows."""
