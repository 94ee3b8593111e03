"""Silent gateways as outages: how blocks record them, how they are grouped, and the order of repair."""
