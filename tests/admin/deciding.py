"""Decides when a change takes effect."""

from msgspec.structs import replace

from tests.admin.editing import proposed
from vicinal.site.auth.ca import Authority
from vicinal.site.plan import checked_header, pack_configuration, write_packed
from vicinal.site.site import Site


def decide(site, first_window, made_s, recut=False, mute=None, **settings):
    newest = Site.open(site.path, data := site.path.with_name("data"))
    change = proposed(newest, now_s=made_s, mute=mute, recut=recut, sensors_max=12 if recut else None)
    header = replace(change.header(newest, first_window, made_s), settings=replace(newest.shared, **settings))
    packed = pack_configuration(header, change.contents, Authority.load(site.path).sign)
    checked_header(packed, newest.newest, site.path)
    write_packed(data / "site", packed)
    return Site.open(site.path, data)
