"""A security context for aiocoap in memory, with the client's steps of Appendix B.2, which it lacks."""

import os

import cbor2
from aiocoap import oscore


class Renewing(oscore.CanProtect, oscore.CanUnprotect, oscore.SecurityContextUtils):
    echo_recovery, authenticated_claims = None, ()

    def __init__(self, secret, kid):
        self.alg_aead = oscore.algorithms["AES-CCM-16-128-128"]
        self.hashfun = oscore.hashfunctions["sha256"]
        self.sender_id, self.recipient_id = kid, b""
        self.recipient_replay_window = oscore.ReplayWindow(32, self.post_seqnoincrease)
        self.recipient_replay_window.initialize_empty()
        self._secret, self._wrapped, self._r2 = secret, True, None
        self._use(os.urandom(8))

    def _use(self, id_context):
        self.id_context, self.sender_sequence_number = id_context, 0
        self.derive_keys(b"", self._secret)

    def post_seqnoincrease(self):
        pass

    def protect(self, message, request_id=None):
        named = cbor2.dumps(self.id_context) if self._wrapped else True
        return super().protect(message, request_id, kid_context=named)

    def context_from_response(self, unprotected_bag):
        if named := unprotected_bag.get(oscore.COSE_KID_CONTEXT):
            self._r2 = cbor2.loads(named)
            self._use(self._r2 + self.id_context)
        return self

    def unprotect(self, message, request_id=None):
        r2, self._r2 = self._r2, None
        if r2:
            message.opt.oscore = b"\1\0"  # aiocoap would compare R2 with the whole ID Context.
        result = super().unprotect(message, request_id)
        if r2:
            self._use(r2 + os.urandom(8))
        self._wrapped = bool(r2)
        return result
