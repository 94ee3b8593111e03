"""Calls between nodes: dialling peers, and the port that they and the gateways call."""
