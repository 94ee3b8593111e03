"""Fixtures that several of these tests share."""

from tests.admin.editing import run  # noqa: F401
