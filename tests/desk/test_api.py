"""The desk's routes: who is let in, what the log keeps, and what a repeat does."""

import itertools
import json
import time
from contextlib import closing
from types import SimpleNamespace
from urllib.parse import quote, urlencode

import pytest
from cryptography.hazmat.primitives.asymmetric import ec

from tests.api.rig import Rig
from tests.desk.office import (
    ANA,
    FIELD,
    Provider,
    call,
    killed_at,
    new_bundle,
    open_desk,
    serving,
    write_desk_settings,
)
from tests.site.cities import vicinal
from vicinal.core.errors import InputError
from vicinal.desk.enrolment import revoke_keys
from vicinal.desk.requests import Acknowledge, Mute
from vicinal.logbook.book import WAITING, name_of
from vicinal.logbook.entries import amendments_in_force
from vicinal.logbook.settings import read_desk_settings
from vicinal.schema.errors import Forbidden, NotFound

HOURS = {"from": "2026-03-01T10:00:00Z", "to": "2026-03-01T13:00:00+01:00"}


@pytest.fixture(scope="module")
def rig(tmp_path_factory):
    with Rig(tmp_path_factory.mktemp("rig") / "site") as started:
        started.publish(range(3))
        yield started


@pytest.fixture
def office(rig, tmp_path):
    city = rig.site.newest.city
    own, other = (
        next(name for name, at in zip(city.sensor_ids, city.district, strict=True) if at == district)
        for district in (0, 1)
    )
    with closing(Provider()) as provider:
        write_desk_settings(rig.site.path, tmp_path / "store", provider.url, city.district_ids[0])
        desk = open_desk(bundle := new_bundle(rig.site.path, tmp_path, tmp_path.name), rig.client())
        with serving(desk) as url:
            anas = provider.token()

            def ask(path, body=None, token=anas, **options):
                method = "GET" if body is None else "PATCH" if path == "/v1/sensors" else "POST"
                return call(url + path, token, method, body, **options)

            kind = rig.client().sensors([own])["kind"][0].as_py()
            yield SimpleNamespace(**locals(), mute={"sensor_id": own, "hours": 2, "reason": "a nest"})


def test_a_request_is_stored_with_its_author_and_waits_for_the_clerk(office):
    status, line = office.ask("/v1/mutes", office.mute, key='"a/b c"')
    assert (status, line["state"], line["author"], line["reason"]) == (202, "waiting", ANA.name, "a nest")
    assert office.ask(f"/v1/log/{quote('a/b c', safe='')}") == (200, line)
    assert office.desk.book.names(WAITING) == {name_of("a/b c")}
    assert office.ask("/v1/log/other")[0] == 404


def test_a_repeat_is_the_same_entry_and_another_use_of_its_key_is_refused(office):
    first = office.ask("/v1/mutes", office.mute, key="k")
    assert office.ask("/v1/mutes", dict(reversed(office.mute.items())), key="k") == first
    assert office.ask("/v1/mutes", office.mute | {"hours": 3}, key="k")[0] == 409
    assert office.ask("/v1/mutes", office.mute, office.provider.token(FIELD), key="k")[0] == 409
    assert office.ask("/v1/mutes", office.mute, key="")[0] == 400
    assert office.ask("/v1/log")[1] == {"entries": [first[1]], "next": None}


def test_nothing_but_the_providers_valid_token_from_the_desks_own_origin_changes_anything(office):
    token, stranger = office.provider.token, ec.generate_private_key(ec.SECP256R1())
    claimed = {"X-Forwarded-Email": ANA.name, "X-Forwarded-Groups": "chiefs", "X-Auth-Request-User": "ana"}
    cases = {
        "headers alone": (None, claimed, 401),
        "no token at all": ("x.y.z", {}, 401),
        "expired": (token(exp=time.time() - 60), {}, 401),
        "no expiry": (token(exp=None), {}, 401),
        "another audience": (token(aud="mail"), {}, 401),
        "another issuer": (token(iss="https://other.invalid"), {}, 401),
        "another key": (token(key=stranger), {}, 401),
        "unsigned": (token(algorithm="none"), {}, 401),
        "a shared secret": (token(key="s" * 32, algorithm="HS256"), {}, 401),
        "no known group": (token(groups=["staff", {}]), claimed, 403),
        "a group that only reads": (token(groups="auditors"), claimed, 403),
        "another origin": (token(), {"Origin": "http://127.0.0.1:1"}, 403),
        "a hidden origin": (token(), {"Origin": "null"}, 403),
        "another site": (token(), {"Sec-Fetch-Site": "same-site"}, 403),
    }
    form = urlencode(office.mute | {"idempotency_key": "k"}).encode()
    for path, body in (("/v1/mutes", office.mute), ("/mute", form)):
        found = {
            name: office.ask(path, body, given, headers=more)[0] for name, (given, more, _) in cases.items()
        }
        assert found == {name: status for name, (*_, status) in cases.items()}
    assert [office.ask(path, token=None)[0] for path in ("/", "/v1/log", "/healthz")] == [401, 401, 200]
    assert office.ask("/v1/log", token=token(groups="auditors")) == (200, {"entries": [], "next": None})
    assert office.ask("/v1/mutes", office.mute, headers={"Origin": office.url})[0] == 202


def test_an_address_that_the_provider_has_not_verified_is_not_the_author(office):
    token = office.provider.token(FIELD, email=ANA.name, email_verified=False)
    assert office.ask("/v1/mutes", office.mute, token)[1]["author"] == FIELD.subject


def test_a_member_of_many_groups_is_let_in_and_an_expired_one_is_led_to_sign_on(office):
    groups = ["chiefs", *(f"{number:036}" for number in range(500))]
    assert office.ask("/v1/log", token=office.provider.token(groups=groups))[0] == 200
    status, page = office.ask("/", token=office.provider.token(exp=time.time() - 60))
    assert status == 401 and 'href="/oauth2/start' in page


def test_while_the_provider_is_down_nobody_is_let_in(office):
    office.provider.close()
    assert office.ask("/v1/mutes", office.mute)[0] == 503


def test_a_revoked_desk_takes_nothing(office, rig):
    revoke_keys(rig.site.path, office.tmp_path.name)
    void = HOURS | {"action": "void", "sensor_id": office.own, "reason": "wet"}
    assert [office.ask("/v1/mutes", office.mute)[0], office.ask("/v1/amendments", void)[0]] == [403, 403]
    assert office.desk.entries() == []


def test_a_desk_adds_no_role_to_the_credentials_that_older_nodes_cannot_read(office, rig):
    file = rig.site.path / "credentials.json"
    held = json.loads(file.read_bytes())["grants"]["held"]
    assert [each["role"] for each in held if office.tmp_path.name in each["name"]] == ["reader"]
    vicinal("credentials", "revoke", rig.site.path, "--desk", office.tmp_path.name, code=None)
    grants = json.loads(file.read_bytes())["grants"]
    assert any(office.tmp_path.name in each["name"] for each in grants["ended"])
    assert {each["role"] for each in grants["held"] + grants["ended"]} == {"gateway", "reader", "node"}


def test_amendments_keep_to_their_authors_districts_and_can_be_undone(office):
    void, field = HOURS | {"action": "void", "reason": "wet"}, office.provider.token(FIELD)
    assert office.ask("/v1/amendments", void | {"sensor_id": office.other}, field)[0] == 403
    assert office.ask("/v1/amendments", void | {"sensor_id": "nobody"})[0] == 404
    for key, sensor in (("theirs", office.other), ("own", office.own)):
        assert office.ask("/v1/amendments", void | {"sensor_id": sensor}, key=key)[0] == 202
    undo = {"action": "undo", "reason": "dry"}
    statuses = [
        office.ask("/v1/amendments", undo | {"key": key}, field)[0] for key in ("theirs", "own", "no")
    ]
    assert statuses == [403, 202, 400]
    [left] = amendments_in_force(open_desk(office.bundle).entries())
    assert (left.act.sensor, left.act.end_s - left.act.start_s) == (office.other, 7200)
    own = office.ask(f"/v1/log?sensor_id={office.own}")[1]["entries"]
    assert [(each["type"], each["state"]) for each in own] == [("undo", "applied"), ("amendment", "undone")]


def test_bad_input_is_refused_with_its_cause_and_stores_nothing(office):
    amend = {"sensor_id": office.own, "kind": office.kind, "reason": "r"}
    hour = {"time": HOURS["from"], "value": 1}
    cases = [
        ("/v1/mutes", b"\xff{", "JSON"),
        ("/v1/mutes", office.mute | {"reason": " "}, "reason"),
        ("/v1/mutes", office.mute | {"reason": "a\nb"}, "one line"),
        ("/v1/mutes", office.mute | {"hours": 1e9}, "366 days"),
        ("/v1/mutes", office.mute | {"until": "soon"}, "one of"),
        ("/v1/mutes", office.mute | {"gateway_id": "g"}, "exactly one"),
        ("/v1/mutes", office.mute | {"hour": 1}, "hour"),
        ("/v1/sensors", {"reason": "r", "sensors": []}, "length"),
        ("/v1/sensors", {"reason": "r", "sensors": [{"lat": 1}]}, "no sensor_id"),
        ("/v1/sensors", {"reason": "r", "sensors": [{"sensor_id": "s", "gain": 0}]}, "'gain'"),
        ("/v1/sensors", {"reason": "r", "sensors": [{"sensor_id": "s", "lat": {}}]}, "text or a number"),
        ("/v1/amendments", amend | {"action": "void"}, "needs `from`"),
        ("/v1/amendments", amend | HOURS | {"action": "void", "gain": 2}, "takes no `gain`"),
        ("/v1/amendments", amend | HOURS | {"action": "void", "to": "2026-03-01T12:30:00Z"}, "whole hour"),
        ("/v1/amendments", amend | HOURS | {"action": "void", "to": "2126-03-01T12:00:00Z"}, "have begun"),
        ("/v1/amendments", amend | HOURS | {"action": "void", "kind": "smell"}, "no kind"),
        ("/v1/amendments", amend | HOURS | {"action": "rescale"}, "`gain` or `offset`"),
        ("/v1/amendments", amend | HOURS | {"action": "rescale", "gain": 0}, "above zero"),
        ("/v1/amendments", amend | {"action": "replace", "values": [hour, hour]}, "twice"),
        ("/v1/amendments", amend | {"action": "replace", "values": [hour]}, "no result"),
        ("/v1/amendments", amend | {"action": "replace", "values": [hour | {"value": -9999}]}, "goes from"),
    ]
    for path, body, cause in cases:
        status, answer = office.ask(path, body)
        assert status == 400 and cause in answer["detail"], (body, answer)
    assert office.ask("/v1/mutes", b" " * (5 << 20))[0] == 413
    assert office.desk.entries() == []


def test_the_log_is_paged_in_the_order_of_writing_though_the_clock_goes_back(office):
    desk = open_desk(office.bundle, now_s=itertools.count(time.time(), -0.25).__next__)
    for key in "abcde":
        desk.submit(ANA, key, Mute(**office.mute))
    keys, path = [], "/v1/log?limit=2"
    while path:
        page = office.ask(path)[1]
        keys, path = keys + [each["key"] for each in page["entries"]], page["next"]
    assert keys == list("edcba")


def test_what_users_write_stays_text_in_the_pages(office):
    evil = '"><script>alert(1)</script>'
    row = {"sensor_id": evil, "action": evil}
    office.ask("/v1/sensors", {"reason": evil, "sensors": [row]}, key=evil)
    for path in (
        "/",
        f"/log/{quote(evil, safe='')}",
        f"/mute?sensor_id={quote(evil)}",
        f"/?to={quote(evil)}",
    ):
        text = office.ask(path)[1]
        assert "&lt;script&gt;" in text and "<script" not in text


@pytest.mark.parametrize("step", range(4))
@pytest.mark.parametrize("is_repeated", [True, False])
def test_a_desk_that_is_killed_at_any_write_and_wiped_hands_each_entry_on(office, rig, step, is_repeated):
    with killed_at(office.desk.book.store, step) as deaths:
        office.desk.submit(ANA, "k", Mute(**office.mute))
    assert deaths
    desk = open_desk(new_bundle(rig.site.path, office.tmp_path))
    if is_repeated:
        desk.submit(ANA, "k", Mute(**office.mute))
    expected = ["k"] if is_repeated or step else []
    assert [each.key for each in desk.entries()] == expected
    assert desk.book.names(WAITING) == set(map(name_of, expected))


class Alerts:
    """A client that has only these alerts."""

    def __init__(self, home):
        self.open = [{"type": "alert", "id": name, "district": home} for name in ("a", "b", "c")]
        self.open.append({"type": "alert", "id": "far", "district": "elsewhere"})
        self.past = []

    def alerts(self, limit, state, district=None):
        return {"open": [], "warnings": [], "notices": [], "past": []} | {state: getattr(self, state)}

    def replace_first(self):
        self.past.append(self.open.pop(0) | {"replaced_by": self.open[0]["id"]})


def test_an_acknowledgement_follows_its_alert_when_a_twin_replaces_that(office):
    desk = open_desk(office.bundle, alerts := Alerts(office.city.district_ids[0]))
    for name, error in (("far", Forbidden), ("none", NotFound)):
        with pytest.raises(error):
            desk.submit(FIELD, name, Acknowledge(alert_id=name))
    desk.submit(FIELD, "k", Acknowledge(alert_id="a"))
    assert desk.acknowledgements("c") == [] and not desk.book.names(WAITING)
    alerts.replace_first()
    alerts.replace_first()
    assert [line.author for line in desk.acknowledgements("c")] == [FIELD.name]
    assert [(alert["id"], names) for alert, names in desk.open_alerts()] == [("c", [FIELD.name]), ("far", [])]


@pytest.mark.parametrize(
    ("old", "new", "cause"),
    [
        ("durable = true", "", "only copy"),
        ("https://login", "http://login", "https://"),
        ('store = "/', 'store = "', "full path"),
        ('"amend"', '"ammend"', "ammend"),
    ],
)
def test_unsafe_settings_are_refused(tmp_path, old, new, cause):
    write_desk_settings(tmp_path, tmp_path / "store")
    (path := tmp_path / "desk.toml").write_text(path.read_text().replace(old, new))
    with pytest.raises(InputError, match=cause):
        read_desk_settings(tmp_path)
