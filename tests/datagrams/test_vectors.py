"""RFC 8613, Appendix C."""

import pytest

from vicinal.core.reports import coap
from vicinal.site.auth.oscore import Algorithm, Context

H = bytes.fromhex
SECRET, SALT, CCM_64 = bytes(range(1, 17)), H("9e7ca92223786340"), Algorithm(b"\x0a", 8)
PIV, GET_TV1, HELLO = b"\x14", b"\x01\xb3tv1", b"\x45\xffHello World!"


@pytest.mark.parametrize(
    ("salt", "kid", "id_context", "option", "sealed"),
    [
        (SALT, b"", None, "620914", "612f1092f1776f1c1668b3825e"),
        (b"", b"\0", None, "63091400", "4ed339a5a379b0b8bc731fffb0"),
        (SALT, b"", H("37cbf3210017a2d3"), "6b19140837cbf3210017a2d3", "72cd7273fd331ac45cffbe55c3"),
    ],
    ids=["C.1 and C.4", "C.2 and C.5", "C.3 and C.6"],
)
def test_a_request_is_sealed_as_the_rfc_shows(salt, kid, id_context, option, sealed):
    context = Context(SECRET, kid, id_context, CCM_64, salt, b"\1")
    outer, payload = coap.read_options(b"\x39localhost" + H(option + "ff" + sealed), 0)
    assert outer == {coap.URI_HOST: b"localhost", coap.OSCORE: H(option)[1:]}
    assert context.seal_request(PIV, GET_TV1) == payload
    assert context.open_request(PIV, payload) == GET_TV1


@pytest.mark.parametrize(
    ("own_number", "option", "message"),
    [
        (None, "", "90ffdbaad1e9a7e7b2a813d3c31524378303cdafae119106"),
        (0, "0100", "920100ff4d4c13669384b67354b2b6175ff4b8658c666a6cf88e"),
    ],
    ids=["C.7", "C.8"],
)
def test_an_answer_is_sealed_as_the_rfc_shows(own_number, option, message):
    context = Context(SECRET, b"", None, CCM_64, SALT, b"\1")
    sealed = context.seal_answer(PIV, HELLO, own_number)
    assert coap.oscore_option(H(option)) + coap.with_marker(sealed) == H(message)
    assert context.open_answer(PIV, sealed, own_number) == HELLO
