"""Sites with zones."""

from tests.site.cities import grid_city
from vicinal.site.provisioning.create import create_site


def make(path, nodes=6, **options):
    hosts = [f"host{number}.invalid:8400" for number in range(nodes)]
    return create_site(path, grid_city(64), hosts, sensors_max=60, **options)


def zones_of_cells(site, plan=-1):
    zones = site.newest.pool.zones
    return {"".join(sorted(zones[node] for node in site.cell(c.id).replicas)) for c in site.plans[plan].cells}
