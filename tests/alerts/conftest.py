"""Fixtures that several of these tests share."""

from tests.alerts.returning import inbox  # noqa: F401
