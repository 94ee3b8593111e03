"""Makes changes to a site's folder as `apply` does, but with no nodes."""

from vicinal.admin.changes import work_out
from vicinal.admin.request import Request
from vicinal.site.auth.ca import Authority
from vicinal.site.healing import Observation, next_step
from vicinal.site.plan import Configuration, Contents, Step, checked_header, pack_configuration, write_packed
from vicinal.site.settings import read_settings
from vicinal.site.shared import wanted_settings
from vicinal.site.soundness import check_usable


def proposed(site, city=None, calibrations=(), now_s=1.8e9, **options):
    listing = None if city is None else lambda _: Contents(city, calibrations=calibrations)
    wanted = wanted_settings(site.path, read_settings(site.path), site.shared)
    return work_out(site, Request(listing, **options), site.shared, wanted, now_s)


def decide(site, first_window, city=None, folder=None, **options):
    """Adds the change to `site`, and its files to `folder`. Returns the change."""
    return write(site, first_window, proposed(site, city, **options), folder)


def write(site, first_window, change, folder=None, made_s=0.0):
    header = change.header(site, first_window, made_s)
    packed = pack_configuration(header, change.contents, Authority.load(site.path).sign, change.patch)
    checked_header(packed, site.newest, site.path)
    check_usable(packed, site, site.newest.number)
    site.extend([Configuration.read(write_packed(folder or site.path, packed), site.newest)])
    return change


def settle(site, dead=()):
    """Adds the steps that the registrars take, if every other node runs and catches up at once."""
    while True:
        old = site.membership
        running = dict.fromkeys(old.needed().difference(dead), old.replicas)
        if (new := next_step(old, Observation(running, dead, dead, confirmed=True))) == old:
            return
        step = Step(site.newest.number + 1, site.newest.first_window, 0.0, new.changes_since(old), new.pool)
        packed = pack_configuration(step.header(site.newest), Contents(), None)
        site.extend([Configuration.read(write_packed(site.path, packed), site.newest)])
