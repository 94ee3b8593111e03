"""What a node says of a gateway whose requests were held up on their way."""

from types import SimpleNamespace

import pytest

from vicinal.core.reports.report import Batch
from vicinal.node.ingest import submission
from vicinal.node.ingest.statuses import GatewayStatuses
from vicinal.node.ingest.submission import Submission

NOW_S = 1_800_000_000.0


@pytest.fixture
def said(monkeypatch):
    """Takes a batch that was sent so long ago, and returns the gateway's backlog and notices."""
    monkeypatch.setattr(submission, "monotonic_s", lambda: 0.0)
    statuses = GatewayStatuses(SimpleNamespace(plan_to_know=lambda: 1))

    def take(age_s, **fields):
        statuses.note(
            [Submission(Batch("g", NOW_S - age_s, [], plan=1, **fields), print, [], True, 0)], NOW_S
        )
        return [(each.backlog, each.notices) for each in statuses.recent(NOW_S)]

    return take


def test_an_old_request_of_a_steady_clock_blames_no_clock_and_shows_no_backlog(said):
    assert said(66, steady=True, backlog=342) == []


@pytest.mark.parametrize("age_s, steady", [(66, False), (66, None), (-66, True)])
def test_a_clock_that_is_unproved_or_ahead_is_still_named(said, age_s, steady):
    assert said(age_s, steady=steady) == [(0, [f"the gateway's clock is off by {-age_s:+.1f} s"])]


def test_a_steady_clock_that_is_really_behind_is_named_by_its_gateway(said):
    assert said(66, steady=True, notices=["the clock is 66 s behind"]) == [(0, ["the clock is 66 s behind"])]


@pytest.mark.parametrize("age_s", [20, 66])
def test_an_old_request_does_not_replace_a_newer_status(said, age_s):
    assert said(1, steady=True, backlog=2) == [(2, [])]
    assert said(age_s, steady=True, backlog=342, notices=["reports are waiting"]) == [(2, [])]


def test_a_guess_that_many_gateways_make_is_listed_once_and_for_as_long_as_any_makes_it(monkeypatch):
    monkeypatch.setattr(submission, "monotonic_s", lambda: 0.0)
    statuses = GatewayStatuses(SimpleNamespace(plan_to_know=lambda: 1))

    def listed(now_s, **guesses):
        batches = [Batch(name, now_s, [], plan=1, guesses=each) for name, each in guesses.items()]
        statuses.note([Submission(each, print, [], True, 0) for each in batches], now_s)
        return {each.gateway: each.guesses for each in statuses.recent(now_s) if not each.is_quiet()}

    assert listed(NOW_S, a=["°C"], b=["°C"], c=["°C", "°F"]) == {"a": ["°C"], "c": ["°F"]}
    assert listed(NOW_S + 70, a=[], b=["°C"], c=[]) == {"b": ["°C"]}
