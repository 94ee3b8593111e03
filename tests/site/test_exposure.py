"""Nothing is open to other machines, and no secret is shared or sent in the clear, unless a setting asks."""

import re
import shutil
import time

import pytest

from tests.api.rig import Rig
from tests.site.cities import files_in, grid_city, vicinal
from vicinal.client import Client
from vicinal.core.errors import InputError, Unavailable
from vicinal.gateway.inputs.settings import MqttSettings, broker_of, read_inputs, read_secret
from vicinal.node import node
from vicinal.site import paths
from vicinal.site.auth import credentials
from vicinal.site.auth.tokens import Access, Role, node_token, reader_token
from vicinal.site.provisioning.bundle import bundle, bundle_gateways
from vicinal.site.provisioning.create import create_site
from vicinal.site.site import Site

REMOTE = 'host = "10.0.0.7"\ncert_file = "inputs/pole.pem"\n'


@pytest.fixture
def site(tmp_path):
    return create_site(tmp_path / "site", grid_city(4))


def edit(site, *pairs):
    file = site.path / paths.SETTINGS
    text = file.read_text()
    for old, new in pairs:
        text = re.sub(old, new, text, count=1)
    file.write_text(text)
    return Site.open(site.path)


@pytest.mark.parametrize(
    "settings",
    [
        MqttSettings(url="mqtt://broker.invalid/t", username="pole", password="sesame"),
        MqttSettings(url="mqtt://pole:sesame@10.0.0.7/t"),
        MqttSettings(url="mqtt://{gateway}/t", username="pole", password_file=__file__),
    ],
)
def test_a_brokers_password_does_not_leave_the_machine_in_the_clear(settings):
    with pytest.raises(InputError, match="cleartext_password = true"):
        broker_of(settings, "g0")


@pytest.mark.parametrize(
    "settings",
    [
        MqttSettings(url="mqtt://pole:sesame@localhost/t"),
        MqttSettings(url="mqtts://pole:sesame@broker.invalid/t"),
        MqttSettings(url="mqtt://pole:sesame@broker.invalid/t", cleartext_password=True),
    ],
)
def test_a_password_goes_by_tls_or_loopback_or_on_request(settings):
    assert broker_of(settings, "g0").password == "sesame"


@pytest.mark.parametrize(
    ("text", "remedy"),
    [
        (f'[http]\n{REMOTE}token = "sixteen characters"', "token_file"),
        (f'[http]\n{REMOTE}token_file = "inputs/token"', "token_file"),
        ('[mqtt]\nurl = "mqtts://broker.invalid/t"\npassword = "sesame"', "password_file"),
        ('[mqtt]\nurl = "mqtts://pole:sesame@broker.invalid/t"', "password_file"),
        ('[mqtt]\nurl = "mqtts://broker.invalid/t"\ncert_file = "inputs/pole.pem"', "cert_file"),
        ('[udp]\nhost = "0.0.0.0"\nkey_file = "inputs/key"', "key_file"),
        ('[sources.a]\nurl = "mqtts://broker.invalid/t"\npassword = "sesame"', "password_file"),
    ],
)
def test_gateways_get_the_same_secret_only_on_request(site, tmp_path, text, remedy):
    (site.path / paths.INPUTS).write_text(text)
    with pytest.raises(InputError, match=f'{remedy} = "inputs/{{gateway}}.*shared_secret = true'):
        bundle(site, Role.GATEWAY, "g0", tmp_path / "one")
    (site.path / paths.INPUTS).write_text(text + "\nshared_secret = true")
    assert bundle_gateways(site, tmp_path / "all") == 4 and read_inputs(tmp_path / "all/g0")


def test_each_gateways_bundle_has_its_own_secrets_and_no_others(site, tmp_path):
    (site.path / paths.INPUTS).write_text(
        '[http]\nhost = "10.0.0.7"\ncert_file = "inputs/{gateway}.pem"\n'
        '[udp]\nkey_file = "inputs/{gateway}.key"\n'
        '[mqtt]\nurl = "mqtts://broker.invalid/t"\nca_file = "inputs/ca.pem"\n'
        'password_file = "inputs/broker/{gateway}/password"\n'
    )
    for name in ("ca.pem", "g0.pem", "g1.pem", "broker/g0/password", "broker/g1/password", "broker/g1/old"):
        (path := site.path / "inputs" / name).parent.mkdir(parents=True, exist_ok=True)
        path.write_text(name + "\n")
    bundle_gateways(site, tmp_path / "first")
    bundle_gateways(site, tmp_path / "again")
    own = {"ca.pem", "g0.pem", "g0.token", "g0.key", "broker/g0/password"}
    assert files_in(tmp_path / "first/g0/inputs") == files_in(tmp_path / "again/g0/inputs") == own

    def secrets(folder, gateway):
        inputs = read_inputs(tmp_path / folder / gateway).of(gateway)
        password = broker_of(inputs.mqtt, gateway).password
        return {read_secret(inputs.http.token_file), read_secret(inputs.udp.key_file), password}

    assert secrets("first", "g0") == secrets("again", "g0") >= {"broker/g0/password"}
    assert len(secrets("first", "g0") | secrets("first", "g1")) == 6


def test_a_sources_secrets_go_only_to_its_gateways(site, tmp_path):
    text = '[http]\n[sources.agency]\nprotocol = "http"\ngateways = ["g1"]\n'
    text += (
        '[sources.air]\nurl = "mqtts://broker.invalid/t"\ngateways = ["g2"]\npassword_file = "inputs/air"\n'
    )
    (site.path / "inputs").mkdir()
    (site.path / "inputs/air").write_text("sesame")
    (site.path / paths.INPUTS).write_text(text)
    bundle_gateways(site, tmp_path / "all")
    assert files_in(tmp_path / "all/g0/inputs") == {"g0.token"}
    assert files_in(tmp_path / "all/g1/inputs") == {"g1.token", "g1.agency.token"}
    assert files_in(tmp_path / "all/g2/inputs") == {"g2.token", "air"}
    assert (tmp_path / "all/g0" / paths.INPUTS).read_text() == "[http]\n", "which an old gateway reads too"
    assert list(read_inputs(tmp_path / "all/g2").sources) == ["air"]
    (site.path / paths.INPUTS).write_text(text.replace("g1", "g11"))
    with pytest.raises(InputError, match="the gateway 'g11', which the site lacks"):
        bundle(site, Role.GATEWAY, "g0", tmp_path / "one")


def test_a_gateways_secret_stays_out_of_other_bundles_once_the_settings_no_longer_name_it(site, tmp_path):
    (site.path / paths.INPUTS).write_text("[http]\n")
    bundle_gateways(site, tmp_path / "first")
    (site.path / paths.INPUTS).write_text('[udp]\nkey_file = "inputs/{gateway}.key"\n')
    bundle_gateways(site, tmp_path / "again")
    assert files_in(tmp_path / "again/g0/inputs") == {"g0.key"}


def test_a_site_that_was_made_on_loopback_does_not_open_by_an_edit_of_its_hosts(site, tmp_path):
    site = edit(site, ("127.0.0.1", "n1.invalid"))
    with pytest.raises(InputError, match=r"reader_tls = true and public_reads = false.*open_to_all"):
        bundle(site, Role.NODE, "n1", tmp_path / "n1")
    site = edit(site, ("reader_tls = false", "reader_tls = true"))
    assert "set public_reads = false" in vicinal("central", site.path, "--node", "n1", code=2)
    for change in (
        ("public_reads = true", "public_reads = false"),
        ("public_reads = false", "open_to_all = true\npublic_reads = true"),
    ):
        site = edit(site, change)
        site.settings.check_exposure("n1", site.configurations[0].nodes)


def test_on_a_site_for_other_machines_the_open_settings_are_the_operators(tmp_path):
    site = create_site(tmp_path / "site", grid_city(4), ["n1.invalid:8400"])
    site = edit(site, ("reader_tls = true", "reader_tls = false"), ("reads = false", "reads = true"))
    bundle(site, Role.NODE, "n1", tmp_path / "n1")
    assert Site.open(tmp_path / "n1").settings.public_reads


@pytest.mark.parametrize(("secure", "allowed"), [(False, None), (True, "*")])
def test_only_a_token_lets_a_page_from_elsewhere_read_a_loopback_site(tmp_path, secure, allowed):
    with Rig(tmp_path / "site", secure=secure) as rig:
        rig.publish(rig.site.settings.timing.window_at(time.time()) - 1)
        for origin in ("https://other.invalid", "http://127.0.0.1.other.invalid", "null"):
            for path in ("/v1/districts", "/v1/latest"):
                with rig.open(path, headers={"Origin": origin}) as response:
                    assert response.getheader("Access-Control-Allow-Origin") == allowed
        with rig.open("/v1/districts", headers={"Origin": rig.url("n2")}) as response:
            assert response.getheader("Access-Control-Allow-Origin") == (allowed or rig.url("n2"))


@pytest.mark.parametrize("secure", [False, True])
def test_a_site_with_no_token_is_served_under_no_name_that_a_stranger_could_own(tmp_path, secure):
    def statuses(host):
        headers = {"Host": host, "Authorization": f"Bearer {reader_token(rig.site.path)}"}
        return {rig.raw(path, headers=headers)[0] for path in ("/v1/sensors", "/v1/sensors/s9")}

    with Rig(tmp_path / "site", secure=secure) as rig:
        rig.publish(rig.site.settings.timing.window_at(time.time()) - 1)
        for host in ("other.invalid:80", "127.0.0.1.other.invalid", "localhost.other.invalid", "other."):
            assert statuses(host) == {200 if secure else 403}, host
        for host in ("localhost", "LOCALHOST:80", "127.0.0.2:80", "[::1]:80", "map.localhost", "n1"):
            assert statuses(host) == {200}, host


def test_a_reader_refuses_a_revoked_nodes_certificate(tmp_path):
    with Rig(tmp_path / "site", secure=True) as rig:
        credentials.revoke(rig.site, Role.NODE, "n1")
        bundle(rig.site, Role.READER, "default", tmp_path / "reader")
        for folder in (rig.site.path, tmp_path / "reader"):
            with Client.for_site(folder) as client:
                with pytest.raises(Unavailable, match="certificate is revoked"):
                    client.transport.get_from(client.transport.urls[0], "/v1/status")
                assert client.status()["node"] == "n2"


@pytest.mark.parametrize("revoked", [True, False])
def test_a_node_says_so_until_it_would_refuse_an_ended_node_on_an_empty_disk(site, tmp_path, revoked):
    bundle(site, Role.NODE, "n1", folder := tmp_path / "n1")
    access, stolen = Access(folder), f"Bearer {node_token(site.path, 'n3')}"
    if revoked:
        credentials.revoke(site, Role.NODE, "n3")
    credentials.rotate(site, Role.NODE, "n3", 0)
    access.adopt((site.path / paths.GRANTS).read_bytes())
    assert not access.node(stolen) and Access(folder).node(stolen)
    told, other = (access.problems, access.warnings)[:: 1 if revoked else -1]
    assert "n3; renew its bundle" in told()[0] and not other()
    bundle(site, Role.NODE, "n1", tmp_path / "renewed")
    shutil.copytree(tmp_path / "renewed", folder, dirs_exist_ok=True)
    access.reload()
    assert not told() and not Access(folder).node(stolen)


def test_a_site_that_was_made_on_loopback_does_not_open_by_a_bind_address(site):
    with pytest.raises(InputError, match=r"open to anyone at 0\.0\.0\.0"):
        node.run(site.path, "n1", bind="0.0.0.0")
    assert "with no port" in vicinal("central", site.path, "--node", "n1", "--bind", "127.0.0.1:80", code=2)
