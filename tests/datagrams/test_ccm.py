"""The cipher that is taken from Python's own OpenSSL, against `cryptography`'s."""

import random

import pytest
from cryptography.hazmat.primitives.ciphers.aead import AESCCM

from tests.native import needs_extension
from vicinal.site.auth import ccm

pytestmark = pytest.mark.skipif(not ccm.libcrypto(), reason="this Python hides its OpenSSL")


@pytest.mark.parametrize("cipher", [ccm.SharedCcm, pytest.param(ccm.CompiledCcm, marks=needs_extension)])
def test_it_seals_the_same_bytes_and_opens_nothing_that_was_changed(cipher):
    draw = random.Random(0)
    assert cipher in (ccm.library().cipher, ccm.SharedCcm)
    for size in range(1, 1200):
        key, nonce, plain, extra = map(draw.randbytes, (16, 13, size, draw.randint(1, 60)))
        ours = cipher(key, tag_bytes := draw.choice((8, 16)))
        sealed = ours.encrypt(nonce, plain, extra)
        assert sealed == AESCCM(key, tag_bytes).encrypt(nonce, plain, extra)
        assert ours.decrypt(nonce, sealed, extra) == plain
        flipped = (int.from_bytes(sealed) ^ 1 << draw.randrange(8 * len(sealed))).to_bytes(len(sealed))
        wrongs = (flipped, extra), (sealed[: draw.randrange(len(sealed))], extra), (sealed, extra + b"x")
        for wrong in draw.sample(wrongs, size % 4):  # The C extension keeps its state between good messages.
            with pytest.raises(ValueError, match=r"tag|nothing"):
                ours.decrypt(nonce, *wrong)
