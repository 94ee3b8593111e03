from contextlib import closing

from tests.node.publishing import CELL, START, Node
from vicinal.node.messages import worker as jobs
from vicinal.node.workers.main import CellState
from vicinal.results import codec
from vicinal.site.rosters import Rosters
from vicinal.site.site import Site


def test_a_worker_that_must_publish_before_it_has_loaded_keeps_the_suspects(tmp_path):
    with closing(Node(tmp_path)) as node:
        faulty = node.thermometer(node.site.newest.city.gateway_ids[0])

        def reports(window):
            return node.reports(window, value=lambda sensor: 20.0 + 6 * (sensor == faulty))

        for window in range(START, START + 7):
            node.publish(window, reports(window))
        site = Site.open(node.site.path, node.data)
        with closing(CellState(site, CELL, node.data, Rosters(site))) as cold:
            built = cold.handle(jobs.Build(START + 7, None, reports(START + 7), [], overloaded=True))
        assert codec.decode_summary(built.summary).suspects.since.tolist() == [START + 5]
