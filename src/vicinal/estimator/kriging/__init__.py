"""Conditions silent sensors on live ones: first their clusters, then each sensor."""
