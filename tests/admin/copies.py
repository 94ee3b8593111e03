"""Copies of a site's folder, and `apply` from any of them. A folder of plans stands for the nodes."""

import shutil

import msgspec

from tests.site.cities import grid_city
from vicinal.admin import apply, staleness
from vicinal.admin.dating import dated_header
from vicinal.admin.merging import note_if_current
from vicinal.admin.request import Request
from vicinal.core.settings.archive_settings import ArchiveSettings
from vicinal.node.messages.cluster import News
from vicinal.site import paths
from vicinal.site.auth.ca import Authority
from vicinal.site.plan import name_of, write_packed
from vicinal.site.provisioning.create import create_site
from vicinal.site.settings import read_settings, write_settings
from vicinal.site.site import Site

NOW_S = 1.8e9


def edit(folder, **changes):
    """Changes settings of `site.toml` or of its `[archive]`. None takes one out, and for `url` the table."""
    settings = read_settings(folder)
    own = {name: changes.pop(name) for name in ArchiveSettings.__struct_fields__ if name in changes}
    table = {k: v for k, v in (msgspec.to_builtins(settings.archive or {}) | own).items() if v is not None}
    archive = ArchiveSettings(**table) if "url" in table else None
    write_settings(folder, msgspec.structs.replace(settings, archive=archive, **changes))


class Operator:
    def __init__(self, root, made=None, **settings):
        """The nodes' bundle, and the folders `first` and `second`, begin with these settings."""
        self.first, self.now_s = (made or create_site(root / "first", grid_city(4))).path, NOW_S
        edit(self.first, **settings)
        self.second, self.bundle = (shutil.copytree(self.first, root / name) for name in ("second", "bundle"))
        self.data = root / "data"
        self.node().keep_settings(self.data)

    def node(self):
        return Site.start(self.bundle, self.data)

    def apply(self, folder, decided=True, **request):
        """Returns what the command says. Unless the change is `decided`, it is killed before that."""
        node, said = self.node(), []
        note_if_current(Site.open(folder))
        for each in node.configurations:
            write_packed(folder, each.packed())
        site = Site.open(folder)
        for each in site.configurations[node.newest.number :]:
            write_packed(self.data / paths.LEARNED, each.packed())
        node.extend(node.unread())
        founding = None if any(each.founding for each in node.configurations) else node.founding
        own = None if node.first_to_sign_archive else node.settings.archive
        news = News(self.now_s, self.now_s, None, founding, archive=own)
        everyone = {each.name: news for each in site.settings.nodes}
        change = apply._describe(site, asked := Request(**request), everyone, said.append)
        if change and not asked.dry_run:
            header = dated_header(site, change, asked.lead_s, self.now_s)
            packed = change.packed(header, site.newest, Authority.load(folder).sign)
            staleness.note_applied(site, asked, name_of(packed))
            for place in (folder, self.data / paths.LEARNED) if decided else ():
                write_packed(place, packed)
        return "\n".join(said)
