"""Staff's way in: the map's links, and a real proxy, desk and clerk."""

import json
import shutil
import subprocess
import sys
from contextlib import ExitStack
from urllib.parse import parse_qs, urlsplit

import pytest
from playwright.sync_api import expect

from tests.api.rig import Rig
from tests.desk.office import ANA, AUDIENCE, call, new_bundle, open_desk, plain_rows, write_desk_settings
from tests.node.tier import Tier, until
from tests.site.cities import vicinal
from tests.web.town import Story, grid_city, reopen, visit
from vicinal.desk.requests import Acknowledge
from vicinal.site.provisioning.port_allocation import loopback_addresses
from vicinal.site.site import Site


def test_the_map_links_an_alert_and_a_sensor_to_the_desk(page, tmp_path, clock):
    with Rig(tmp_path / "site", city=grid_city(6, 6, 12)) as rig:
        Story(rig, clock).publish(4, temperature={"d2": 2.5})
        visit(page, rig, "#district=d2&kind=temperature")
        expect(page.locator("#reading")).to_contain_text("heat alert")
        expect(page.locator(".desk")).to_have_count(0)
        (rig.site.path / "map.toml").write_text('desk_url = "https://desk.example"')
        reopen(page, rig, "#district=d2&kind=temperature")
        link = urlsplit(page.get_by_role("link", name="Acknowledge").first.get_attribute("href"))
        assert link[:3] == ("https", "desk.example", "/acknowledge")
        write_desk_settings(rig.site.path, tmp_path / "store")
        desk = open_desk(new_bundle(rig.site.path, tmp_path), rig.client())
        desk.submit(ANA, "k", Acknowledge(alert_id=parse_qs(link.query)["alert_id"][0]))
        assert [alert["district"] for alert, names in desk.open_alerts() if names == [ANA.name]] == ["d2"]
        reopen(page, rig, f"#sensor={(sensor := rig.site.newest.city.sensor_ids[0])}")
        mute = page.get_by_role("link", name="Mute")
        expect(mute).to_have_attribute("href", f"https://desk.example/mute?sensor_id={sensor}")


def answers(url):
    try:
        return call(url, None)[0] == 200
    except OSError:
        return False


@pytest.mark.live
@pytest.mark.skipif(not (shutil.which("oauth2-proxy") and shutil.which("curl")), reason="needs oauth2-proxy")
def test_a_user_signs_on_and_mutes_and_a_script_edits_devices_with_no_ca_key(browser, tmp_path):
    tier = Tier(tmp_path / "site", gateways=4)
    site, rows = tier.site.path, plain_rows(tier.site.newest.city)
    provider, proxy, desk = (f"http://{address}" for address in loopback_addresses(3))
    write_desk_settings(site, tmp_path / "store", provider)
    first, second, third = list(rows)[:3]
    with ExitStack() as stack:

        def start(*command):
            process = stack.enter_context(subprocess.Popen(list(map(str, command))))
            stack.callback(process.kill)
            return process

        def start_desk(name):
            vicinal("bundle", site, "--desk", "main", "--out", tmp_path / name)
            assert not list((tmp_path / name).rglob("ca.key"))
            process = start(
                sys.executable, "-m", "vicinal", "desk", tmp_path / name, "--port", urlsplit(desk).port
            )
            until(lambda: answers(f"{desk}/healthz"))
            return process

        stack.callback(tier.kill)
        tier.start()
        claims = json.dumps({"sub": "ana", "email": ANA.name, "email_verified": True, "groups": ["chiefs"]})
        start(
            sys.executable, "-m", "oidc_provider_mock", "-p", urlsplit(provider).port, "--user-claims", claims
        )
        running = start_desk("desk")
        start(sys.executable, "-m", "vicinal", "clerk", site)
        until(lambda: answers(f"{provider}/.well-known/openid-configuration"))
        start(
            *("oauth2-proxy", "--provider=oidc", f"--oidc-issuer-url={provider}", f"--client-id={AUDIENCE}"),
            *("--client-secret=secret", f"--cookie-secret={'c' * 32}", "--cookie-secure=false"),
            *("--email-domain=*", "--skip-provider-button", "--pass-authorization-header"),
            *("--skip-jwt-bearer-tokens", f"--upstream={desk}", f"--http-address={proxy}"),
            *(f"--redirect-url={proxy}/oauth2/callback", "--set-authorization-header"),
        )
        until(lambda: answers(f"{proxy}/ping"))

        page = stack.enter_context(browser.new_context()).new_page()
        page.route(
            lambda url: "//127.0.0.1:" not in url, lambda route: route.abort()
        )  # The mock's style sheet.
        page.goto(f"{proxy}/mute?sensor_id={first}")
        page.get_by_role("button", name="ana").click()
        expect(page.get_by_role("navigation")).to_contain_text(ANA.name)
        page.get_by_label("Hours").fill("2")
        page.get_by_label("Reason").fill("A nest in its inlet")
        page.get_by_role("button", name="Send").click()
        expect(page.locator("#state")).to_have_text("applied")
        assert "A nest in its inlet" in vicinal("mute", "list", site)

        token = page.goto(proxy).headers["authorization"]
        gateway, district, _, lat, lon = rows[second]
        new = {"sensor_id": "new", "kind": "pm25", "gateway_id": gateway, "district_id": district}
        sensors = [
            new | {"lat": lat, "lon": lon + 1e-4},
            {"sensor_id": second, "lat": lat + 1e-4},
            {"sensor_id": third, "action": "retire"},
        ]
        curl = [
            "curl",
            "-fsS",
            "--noproxy",
            "*",
            "-X",
            "PATCH",
            f"{proxy}/v1/sensors",
            "-H",
            f"Authorization: {token}",
        ]
        curl += [
            "-H",
            "Idempotency-Key: round-7",
            "-d",
            json.dumps({"reason": "Round 7", "sensors": sensors}),
        ]
        subprocess.run(curl, check=True)
        running.kill()
        running.wait()
        shutil.rmtree(tmp_path / "desk")
        start_desk("new-desk")
        subprocess.run(curl, check=True)
        page.goto(f"{proxy}/log/round-7")
        expect(page.locator("#state")).to_have_text("applied")
        page.get_by_role("link", name="Log").click()
        expect(page.get_by_role("cell", name=ANA.name)).to_have_count(2)
    after = Site.open(site).newest
    assert after.number == 3 and plain_rows(after.city).keys() == {*rows, "new"} - {third}
    assert plain_rows(after.city)[second][3] == pytest.approx(lat + 1e-4, abs=1e-6)
