"""Both ends of OSCORE, joined by hand."""

import hashlib

from vicinal.core.reports.coap import CHANGED, UNAUTHORIZED
from vicinal.gateway.uplink.oscore_client import Answer, OscoreClient
from vicinal.node.ingest.oscore_server import OscoreServer
from vicinal.site.auth.bearer import sender_id
from vicinal.site.auth.oscore import master_secret
from vicinal.site.gateway_file import Secret

PROOF = hashlib.sha256(b"a token").hexdigest()
KID, SECRET = sender_id(PROOF), master_secret(b"a node's key", PROOF)


class OneToken:
    gateway, lasting, in_force = "g", True, ("1",)

    def secrets(self, kid):
        return (PROOF, [Secret(SECRET, "1")]) if kid == KID and self.gateway else ("", [])

    def serials(self):
        return list(self.in_force)

    def revision(self):
        return hash(self.gateway)

    def holder(self, proof):
        return self.gateway if proof == PROOF else None, self.lasting


class Pair:
    """It begins with a context established."""

    def __init__(self):
        self.sent, self.keyring, self.now_s = [], OneToken(), 0.0
        self.restart_gateway()
        self.restart_node()
        assert self.post(b"first") == Answer(UNAUTHORIZED, b"")
        assert self.post(b"first") == Answer(CHANGED, b"receipt")

    def restart_gateway(self):
        self.gateway = OscoreClient(SECRET, KID)

    def restart_node(self):
        self.node = OscoreServer(self.keyring, lambda *sending: self.sent.append(sending))

    def hear(self, data, source="here"):
        self.node.follow_keys()
        return self.node.hear(data, source, self.now_s)

    def post(self, body, receipt=b"receipt", block=b""):
        self.last = self.gateway.request(body, block)
        if request := self.hear(self.last):
            self.node.answer(request, CHANGED, receipt, self.now_s)
        return self.gateway.hear(self.sent[-1][0])
