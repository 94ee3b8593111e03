"""The cipher that gateways take from Python's own OpenSSL, against `cryptography`'s."""

import random

import pytest
from cryptography.hazmat.primitives.ciphers.aead import AESCCM

from vicinal.site.auth import ccm

pytestmark = pytest.mark.skipif(not ccm.libcrypto(), reason="this Python hides its OpenSSL")


def test_it_seals_the_same_bytes_and_opens_nothing_that_was_changed():
    draw = random.Random(0)
    for size in range(1, 1200):
        key, nonce, plain, extra = map(draw.randbytes, (16, 13, size, draw.randint(1, 60)))
        ours = ccm.SharedCcm(key, 16)
        sealed = ours.encrypt(nonce, plain, extra)
        assert sealed == AESCCM(key, 16).encrypt(nonce, plain, extra)
        assert ours.decrypt(nonce, sealed, extra) == plain
        flipped = (int.from_bytes(sealed) ^ 1 << draw.randrange(8 * len(sealed))).to_bytes(len(sealed))
        for wrong in (flipped, extra), (sealed[: draw.randrange(len(sealed))], extra), (sealed, extra + b"x"):
            with pytest.raises(ValueError, match=r"tag|nothing"):
                ours.decrypt(nonce, *wrong)
