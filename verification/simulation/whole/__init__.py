"""Whole nodes, gateways and commands under the faults and checkers of `vicinal chaos`, from one seed."""
