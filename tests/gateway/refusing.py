"""An uplink whose reports are refused."""

import msgspec
import pytest

from tests.gateway.payloads import CHIRP, EUI, NOW, ROSTER, THINGS, Taker
from tests.gateway.street import make_file
from vicinal.gateway.core import GatewayCore
from vicinal.gateway.inputs.settings import PayloadSettings
from vicinal.gateway.intake import Intake
from vicinal.gateway.notices import Notices
from vicinal.gateway.spool.spool import Spool


@pytest.fixture
def receiver(tmp_path):
    def make(file=None, **settings):
        notices = Notices("g")
        core = GatewayCore(file or make_file(ROSTER), Spool(tmp_path, notices), notices, NOW)
        core.spool.trust(core.clock.origin)
        return Taker(Intake(core, lambda: None), msgspec.convert(settings, PayloadSettings))

    return make


def dropped(taker):
    return " ".join(taker.core.dropped())


def uplink(format_, values, second=0, counter=9, data="AQI="):
    if format_ == "json":
        return {"id": EUI, "time": NOW + second} | values
    if format_ == "chirpstack":
        return CHIRP | {"time": NOW + second, "fCnt": counter, "data": data, "object": values}
    inner = {"f_port": 2, "received_at": NOW + second, "frm_payload": data, "decoded_payload": values}
    return THINGS | {"uplink_message": inner | ({"f_cnt": counter} if counter else {})}
