"""`vicinal clerk`"""

from vicinal.cli.holder import SiteArgument


def command(site: SiteArgument) -> None:
    """Turn the desk's requests for devices and mutes into edits. It runs beside ca.key, and opens no port."""
    from vicinal.core.process import start_logging
    from vicinal.desk.clerk import Clerk
    from vicinal.logbook.book import Logbook
    from vicinal.logbook.settings import read_desk_settings
    from vicinal.site import paths
    from vicinal.site.auth.credentials import require_authority
    from vicinal.site.files import make_folder
    from vicinal.site.locks import lock_folder
    from vicinal.site.site import Site

    require_authority(Site.open(site))
    book = Logbook.open(site, read_desk_settings(site))
    make_folder(site / paths.DESKS)
    with lock_folder(site / paths.DESKS):
        start_logging("clerk")
        Clerk(site, book).run()
