"""Replicas under faults tell their readers and receivers what `vicinal chaos` demands."""

import pytest

from tests.alerts.simulation import run


@pytest.mark.parametrize("seed", range(4))
def test_every_due_alert_is_told_once_and_on_time_whatever_fails(seed):
    _, broken, evidence = run(seed)
    assert not broken
    assert evidence["alerts due at the webhook"] > 20 and evidence["corrections"] > 3
