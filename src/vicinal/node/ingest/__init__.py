"""Takes gateways' reports, and carries them to their cells."""
