"""What gateways send: a report's format, its checks and its way over the wire."""
