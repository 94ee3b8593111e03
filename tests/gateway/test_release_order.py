"""Which gateways `vicinal release` knows."""

import asyncio
import shutil

import pytest

from tests.gateway.centre import Centre
from vicinal.admin.client import AdminClient
from vicinal.admin.release import withheld
from vicinal.core.errors import InputError, Unavailable
from vicinal.core.timing import Timing
from vicinal.site import paths


def test_a_gateway_that_has_a_file_and_is_in_no_list_is_asked_for(tmp_path):
    site = Centre(tmp_path, Timing()).site
    with pytest.raises(InputError, match="has no gateway"):
        asyncio.run(withheld(AdminClient(site), "retired"))
    shutil.copy(paths.gateway_file(site.path, "g"), paths.gateway_file(site.path, "retired"))
    with pytest.raises(Unavailable, match="no node"):
        asyncio.run(withheld(AdminClient(site), "retired"))
