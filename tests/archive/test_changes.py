"""An hour in which the sensors are edited, and then the city is cut anew."""

from functools import partial

from tests.admin.editing import decide
from tests.api.rig import DARK, START_S, Rig, W
from tests.api.samples import WITHOUT_S9
from tests.archive.asking import STATS, keyed
from tests.archive.past import configure, jobs_of, sql
from vicinal.api.query.catalog import Catalog
from vicinal.archive.archive import cells_of
from vicinal.archive.jobs import CellJobs
from vicinal.archive.progress import Progress
from vicinal.core.timing import FOREVER, SPAN
from vicinal.replication.store import Claim

EDIT, RECUT = W + 100, W + 250
IDS = "s8", "s9", "s20"


def test_its_windows_and_its_hour_are_the_same_evicted_and_in_sql(tmp_path):
    rig = Rig(tmp_path / "site")
    decide(rig.site, EDIT, WITHOUT_S9)
    decide(rig.site, RECUT, recut=True)
    rig.site = site = configure(rig.site, url=str(tmp_path / "store"), hot_days=0)
    catalog = Catalog(site, site.data_dir("n1"), reads_archive=True)

    def served(step):
        whose = "&".join(f"id={name}" for name in IDS)
        path = f"/v1/history?scope=sensor&{whose}&from={START_S}&to={START_S + 3600}&{STATS}&step={step}"
        return keyed(rig.get(path)["results"])

    with rig:
        rig.stop("n2", "n3")
        rig.publish(range(W, RECUT), silent=[DARK])
        rig.publish(range(RECUT, W + SPAN + 1))
        before = {step: served(step) for step in ("window", "hour")}
        for cell in cells_of(site):
            about = cell, catalog.blocks(cell), partial(catalog.index, cell), cells_of(site), site
            jobs = CellJobs(catalog.archive, site.archive, catalog.data_dir, *about)
            jobs.publish(Progress([], [(W, FOREVER)]))
            assert not sql(site, "FROM hours"), "an hour waits for all its cells"
            pointer = jobs.upload(Claim(cell, W, W + SPAN, rig.stores["n1", cell].digest(W, W + SPAN)))
            jobs.publish(Progress([(W // SPAN, W // SPAN + 1)], [(W + SPAN, FOREVER)]))
            rig.run(rig.stores["n1", cell].evict(jobs.stub(W // SPAN, pointer, False, False)))
            assert not rig.stores["n1", cell].has_blocks(W // SPAN)
        rig.stop("n1")
        rig.start("n1")
        for step, rows in before.items():
            assert served(step) == rows == keyed(sql(site, f"FROM {step}s WHERE id IN {IDS}"))


def test_reads_go_on_once_an_ended_cells_newest_window_has_expired(tmp_path):
    rig = Rig(tmp_path / "site")
    decide(rig.site, W + SPAN, WITHOUT_S9, recut=True)
    rig.site = configure(rig.site, url=str(tmp_path / "store"), hot_days=0)
    paths = (
        f"/v1/outages?from={START_S}",
        f"/v1/sensors/s8/history?from={START_S}&to={START_S + 3600}&step=hour",
        f"/v1/sensors/s9/history?from={START_S}&to={START_S + 3600}&step=hour",
        "/v1/sensors/s9/history?step=day",
    )
    with rig:
        rig.stop("n2", "n3")
        rig.publish(range(W + SPAN - 5, W + SPAN))
        rig.publish(range(W + SPAN, W + SPAN + 5))
        before, jobs, store = (
            list(map(rig.get, paths)),
            jobs_of(rig.site, rig.cell),
            rig.stores["n1", rig.cell],
        )
        pointer = jobs.upload(Claim(rig.cell, W, W + SPAN, store.digest(W, W + SPAN)))
        rig.run(store.evict(jobs.stub(W // SPAN, pointer, False, True)))
        rig.stop("n1")
        rig.start("n1")
        assert list(map(rig.get, paths)) == before and all(each["results"] for each in before[1:])
