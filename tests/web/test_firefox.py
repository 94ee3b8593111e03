import asyncio
import json
import shutil

import pytest

from tests.api.rig import DARK, Rig
from tests.web.firefox import firefox
from tests.web.town import Story, grid_city
from vicinal.site.auth.tokens import reader_token

FIREFOX = shutil.which("firefox-esr") or shutil.which("firefox")


@pytest.mark.skipif(not (FIREFOX and shutil.which("certutil")), reason="needs Firefox and certutil on PATH")
def test_firefox_trusts_the_sites_certificates_and_moves_between_its_nodes(tmp_path, clock):
    async def look(rig, story):
        async with firefox(FIREFOX, tmp_path / "profile", rig.site.path / "ca.pem") as tab:
            await tab.visit(f"{rig.url('n1')}/#district=d2&kind=temperature")
            await tab.shows("#sign-in[open]", "needs a reader token")
            await tab.evaluate(
                f"document.querySelector('[name=token]').value = {json.dumps(reader_token(rig.site.path))};"
                "document.querySelector('#sign-in button').click()"
            )
            await tab.shows("#answer", "1 district on alert")
            await tab.shows("#reading", "heat alert")
            await tab.shows("#chart-note", "4 windows")
            await tab.shows("#legend", "12 exact")
            rig.stop("n1")
            story.publish(silent=[DARK], temperature={"d2": 2.5})
            await tab.shows("#link", "node n2")
            await tab.shows("#gateways", "1 silent gateway")

    # The certificates were made at the real time, which is the one that Firefox goes by.
    with Rig(tmp_path / "site", city=grid_city(6, 6, 12), secure=True) as rig:
        (story := Story(rig, clock)).publish(4, temperature={"d2": 2.5})
        asyncio.run(look(rig, story))
