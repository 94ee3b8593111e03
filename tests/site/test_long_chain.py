"""Every process keeps the whole chain, which grows for as long as the site lives."""

from benchmarks.endurance.years import change_of
from tests.memory import kept_bytes
from vicinal.core.timing import DAY_S
from vicinal.site.plan import Configuration, write_packed
from vicinal.site.provisioning.create import create_site
from vicinal.site.site import Site
from vicinal.synth import make_city

DAYS = 200


def test_a_days_change_costs_a_process_under_three_kilobytes(tmp_path):
    site = create_site(tmp_path, make_city(4, 1))
    for day in range(DAYS):
        packed = change_of(site, day, 1e9 + day * DAY_S, sign=None)
        site.extend([Configuration.read(write_packed(site.path, packed), site.newest)])
    assert kept_bytes(lambda: Site.open(tmp_path)) < 3000 * DAYS
    opened = Site.open(tmp_path)
    assert opened.shared == site.shared != opened.configurations[-2].signed_settings
