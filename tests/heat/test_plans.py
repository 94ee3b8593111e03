"""A heat plan, from its file to its readers and receivers."""

import re
from pathlib import Path

import msgspec
import pytest
from msgspec.structs import replace

from tests.admin.editing import proposed
from tests.alerts.receivers import parse, with_webhook
from tests.alerts.town import WARY, Cell, open_alerts
from tests.heat.muggy import muggy_city
from vicinal.alerts.notify import cap
from vicinal.alerts.notify.alertmanager import alert_post
from vicinal.alerts.views import Views
from vicinal.core.errors import InputError
from vicinal.core.settings.configuration import SharedSettings
from vicinal.core.settings.rules import DEFAULT_RULES
from vicinal.core.timing import Timing
from vicinal.site.provisioning.create import create_site

ZONE = 'time_zone = "Europe/Madrid"\n'
RULE = '[[rules]]\nname = "nights"\nkind = "temperature"\nthreshold = 20\n'


@pytest.mark.parametrize(
    ("text", "options", "message"),
    [
        (RULE + 'hours = "22:00-06:00"', {}, "rule nights goes by local time; add a line such as time_zone"),
        ('time_zone = "Madrid"\n', {}, "time_zone must be an IANA time zone"),
        (ZONE + RULE + 'daily = "lowest"\ntime_zone = "../x"', {}, "rule nights: time_zone must be an IANA"),
        (RULE + ZONE, {}, "time_zone does nothing without hours or daily"),
        (ZONE + RULE + 'hours = "10pm-6am"', {}, 'rule nights: hours must be like "22:00-06:00"'),
        (ZONE + RULE + 'hours = "22:00-24:30"', {}, "hours must be like"),
        (ZONE + RULE + 'hours = "00:00-24:00"', {}, "are the whole day"),
        (ZONE + RULE + 'hours = "12:00-12:30"\nduration_s = 3600', {}, "no alert could open"),
        (ZONE + RULE + 'hours = "22:30-06:00"\ndaily = "lowest"', {}, "goes by whole hours"),
        (ZONE + RULE + "days = 3", {}, 'add daily = "lowest"'),
        (ZONE + RULE + 'daily = "min"', {}, 'daily must be "lowest", "highest" or "mean"'),
        (ZONE + RULE + 'daily = "mean"\ndays = 0', {}, "days must be from 1 to 7"),
        (ZONE + RULE + 'daily = "mean"\naverage_s = 3600', {}, "leave out average_s and duration_s"),
        (RULE + "duration_s = 259200", {}, "for several days in a row, use daily and days"),
        (RULE + f'advice = "{"x" * 2001}"', {}, "advice is up to 2,000 characters"),
        (RULE + r'advice = "\u001b[2J"', {}, "no control codes"),
        (ZONE + RULE + 'daily = "mean"', {"timing": Timing(7200, 3600)}, "too long for hourly averages"),
        (RULE + 'advice = "Drink."', {"level": 1}, "needs level 2.*vicinal upgrade --finish"),
    ],
    ids=lambda each: str(each)[-24:],
)
def test_a_rule_that_makes_no_sense_is_refused_with_its_cause(tmp_path, text, options, message):
    site = create_site(tmp_path / "site", muggy_city(2), **options)
    assert site.shared.rules == DEFAULT_RULES
    (site.path / "alerts.toml").write_text(text)
    with pytest.raises(InputError, match=message):
        proposed(site)


def test_the_manuals_plan_can_be_applied(tmp_path):
    site = create_site(tmp_path / "site", muggy_city(2))
    page = (Path(__file__).parents[2] / "docs" / "heat.md").read_text()
    (site.path / "alerts.toml").write_text(re.search("```toml\n(.*?)```", page, re.DOTALL)[1])
    assert {rule.time_zone for rule in proposed(site).settings.rules if rule.daily} == {"America/Toronto"}


def test_plain_rules_are_stored_as_level_1_has_them():
    cell = Cell()
    assert cell.evaluator.decide(cell.draft(cell.window, [{}]), level=1)[0] == 4
    assert {*msgspec.to_builtins(DEFAULT_RULES[2])} == {"name", "kind", "threshold"}


@with_webhook
async def test_advice_reaches_every_receiver_as_it_was_written_while_the_alert_is_open(hook, nodes):
    advice = 'Bebe agua & <descansa> "à l\'ombre".\n{{ $x }} %s 多喝水'
    nodes.site.founding = SharedSettings(rules=(replace(WARY, advice=advice),))
    nodes.start(0, 1)
    [alert] = open_alerts(nodes.cell.run(3, mean=36)).values()
    await nodes.all_know(hook, 2)
    await nodes.stop(0)
    nodes.cell.run(8)
    await nodes.all_know(hook, 3)
    assert [each["alert"].get("advice") for each in hook.accepted] == [advice, advice, None]
    assert [advice in each["text"] for each in hook.accepted] == [True, True, False]
    assert parse(nodes.site, cap.link_of(alert))["instruction"] == advice
    view = Views(nodes.site.timing, "", nodes.site).alert(alert)
    assert alert_post(view, 0, "site").annotations["advice"] == advice
