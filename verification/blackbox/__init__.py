"""Checks of real nodes from outside, through the commands, datagrams and HTTP alone.

They share no workload, recorder or checker with `vicinal chaos`, so a mistake in one does not hide in both.
"""
