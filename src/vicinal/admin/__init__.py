"""The operator's side of changes to a running site."""
