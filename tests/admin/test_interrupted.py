"""A plain `apply` after a power cut that left an edit on one registrar's disk."""

import asyncio

import pytest

from tests.admin.test_apply import run  # noqa: F401
from vicinal.admin import apply, interrupted
from vicinal.admin.exchange import Overtaken
from vicinal.admin.request import Request
from vicinal.core.errors import Unavailable
from vicinal.replication.reconfiguration import protocol
from vicinal.site import paths


async def interrupt_an_edit(site):
    """Returns the only registrar that accepted it."""
    name = site.site.registrars[0]
    holder = site.nodes[name].chain.protocol
    majority = holder._majority

    async def die_on_accepting(poll):
        if not poll.choice:
            return await majority(poll)
        await holder.handle(poll)
        site.away.update(site.nodes)
        raise Unavailable("power cut")

    holder._majority = die_on_accepting
    with pytest.raises(Unavailable, match="not confirmed"):
        await site.add_sensor_to(site.first)
    holder._majority = majority
    site.away.clear()
    return name


def test_it_waits_for_the_nodes_to_finish_the_edit_and_fetches_it(run, monkeypatch):  # noqa: F811
    monkeypatch.setattr(protocol, "PATIENCE_S", 0.1)

    async def story(site):
        holder = site.nodes[await interrupt_an_edit(site)].chain.protocol
        finishing = asyncio.create_task(holder.end_abandoned_attempts())
        with pytest.raises(Overtaken):  # The command then compares again.
            await apply._apply(site, Request(), print)
        finishing.cancel()
        await apply._apply(site, Request(), print)
        assert site.site.newest.city.places("added")
        assert not (site.site.path / paths.UNCONFIRMED).exists()

    run(story)


def test_it_fails_if_they_do_not(run, monkeypatch):  # noqa: F811
    monkeypatch.setattr(interrupted, "DECISION_S", 0.0)

    async def story(site):
        await interrupt_an_edit(site)
        with pytest.raises(Unavailable, match="still undecided"):
            await apply._apply(site, Request(), print)

    run(story)


@pytest.mark.parametrize("evidence", ["promises", "note"])
def test_it_fails_while_the_registrar_that_may_hold_the_edit_is_away(run, evidence):  # noqa: F811
    async def story(site):
        site.away.add(holder := await interrupt_an_edit(site))
        if evidence == "promises":
            (site.site.path / paths.UNCONFIRMED).unlink()
        for name in site.nodes.keys() - site.away if evidence == "note" else ():
            other = site.nodes[name].chain.protocol
            other.state = type(other.state)(other.state.attempt)
        with pytest.raises(Unavailable, match=f"{holder} may hold a change"):
            await apply._apply(site, Request(), print)

    run(story)


def test_a_change_that_is_refused_meanwhile_does_not_say_that_the_plan_is_unchanged(run):  # noqa: F811
    async def story(site):
        site.away.add(holder := await interrupt_an_edit(site))
        with pytest.raises(Unavailable, match=f"{holder} may hold a change"):
            await site.add_sensor_to(site.first)

    run(story)


def test_a_registrar_may_be_away_if_nothing_was_interrupted(run, capsys):  # noqa: F811
    async def story(site):
        site.away.add(site.site.registrars[0])
        await apply._apply(site, Request(), print)

    run(story)
    assert "Nothing to change" in capsys.readouterr().out
