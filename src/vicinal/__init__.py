"""City sensor readings, with honest bounds, that keep coming when gateways die."""

__version__ = "0.4.0.dev4"
