"""A gateway's uplink, before nodes whose queues are long."""

import pytest

from tests.gateway.centre import until
from tests.gateway.test_service import gateway_of, play  # noqa: F401
from vicinal.gateway.clock import Clock


@pytest.mark.parametrize("held_s, left_out_s", [(0.5, 0.5), (0.0, 0.0), (-1.0, 0.0), (1e6, 0.0)])
def test_the_clock_check_leaves_out_a_possible_time_in_the_nodes_queue(play, monkeypatch, held_s, left_out_s):  # noqa: F811
    judged, judge = [], Clock.judge

    def noting(clock, sent_s, *rest):
        judged.append(sent_s)
        return judge(clock, sent_s, *rest)

    async def story(centre):
        for replica in centre.replicas:
            replica.delay, replica.held_s = lambda: 0.6, held_s
        async with gateway_of(centre):
            await until(lambda: judged)
        sent_s = [batch.sent_s for replica in centre.replicas for _, batch in replica.batches]
        assert judged[0] in [each + left_out_s for each in sent_s]

    monkeypatch.setattr(Clock, "judge", noting)
    play(story)
