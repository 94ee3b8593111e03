"""Opens a gateway's core on a sample roster."""

from tests.gateway.street import make_file, make_roster
from vicinal.gateway.core import GatewayCore
from vicinal.gateway.notices import Notices
from vicinal.gateway.spool.spool import Spool

ROSTER = make_roster(6)
WINDOW = 180_000_000
START = WINDOW * 10


def open_core(path, now_s=START):
    notices = Notices("g")
    return GatewayCore(make_file(ROSTER), Spool(path, notices), notices, now_s)
