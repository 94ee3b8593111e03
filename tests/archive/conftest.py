import asyncio
import shutil

import pytest

from vicinal.api.rollups import builder
from vicinal.testing.minio import Minio


@pytest.fixture(autouse=True)
def no_hourly_cache(monkeypatch):
    """So that every answer comes from the blocks or from the archive."""
    monkeypatch.setattr(builder, "_wanted", lambda *_: asyncio.sleep(0, []))


@pytest.fixture
def minio(tmp_path):
    if not shutil.which("minio"):
        pytest.skip("the archive on S3 is not tested: minio is not installed")
    with Minio(tmp_path / "minio") as server:
        yield server
