"""A plain `apply` after a power cut that left an edit on one registrar's disk."""

import asyncio
from contextlib import suppress

import pytest

from vicinal.admin import apply, interrupted
from vicinal.admin.exchange import Overtaken
from vicinal.admin.request import Request
from vicinal.core.errors import Unavailable
from vicinal.node.messages.cluster import Propose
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


def kill(site, name):
    async def dead(_):
        raise Unavailable("dead")

    site.away.add(name)
    site.nodes[name].handle = dead
    return site.nodes[name]


def restart_another(site):
    """A registrar that runs may then have forgotten a vote, and has not heard the absent one since."""
    name = min(set(site.site.registrars) - site.away)
    other = site.nodes[name].chain.protocol
    other._heard, other._forgot_nothing = site.nodes.keys() - site.away, False


def test_it_waits_for_the_nodes_to_finish_the_edit_and_fetches_it(run, monkeypatch):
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


def test_it_fails_if_they_do_not(run, monkeypatch):
    monkeypatch.setattr(interrupted, "DECISION_S", 0.0)

    async def story(site):
        await interrupt_an_edit(site)
        with pytest.raises(Unavailable, match="still undecided"):
            await apply._apply(site, Request(), print)

    run(story)


@pytest.mark.parametrize("evidence", ["promises", "note"])
@pytest.mark.parametrize("restarted", [False, True])
def test_an_edit_that_an_absent_registrar_may_hold_is_called_off_unless_another_has_restarted(
    run,
    evidence,
    restarted,
):
    async def story(site):
        returned = kill(site, holder := await interrupt_an_edit(site)).chain.protocol
        if evidence == "promises":
            (site.site.path / paths.UNCONFIRMED).unlink()
        for name in site.nodes.keys() - site.away if evidence == "note" else ():
            other = site.nodes[name].chain.protocol
            other.state = type(other.state)(other.state.attempt)
        if restarted:
            restart_another(site)
            with pytest.raises(Unavailable, match=f"{holder} may hold a change"):
                await apply._apply(site, Request(), print)
            return
        await apply._apply(site, Request(), print)
        assert not (site.site.path / paths.UNCONFIRMED).exists()
        with suppress(Unavailable):
            await returned.propose(returned.state.attempt, None, b"")
        assert {node.chain.newest_configuration() for node in site.nodes.values()} == {1}

    run(story)


def test_a_change_that_is_refused_meanwhile_does_not_say_that_the_plan_is_unchanged(run):
    async def story(site):
        kill(site, holder := await interrupt_an_edit(site))
        restart_another(site)
        with pytest.raises(Unavailable, match=f"{holder} may hold a change"):
            await site.add_sensor_to(site.first)

    run(story)


def test_an_edit_whose_proposer_is_still_preparing_is_not_made_after_nothing_to_change(run):
    async def story(site):
        async def held_up(poll):
            await holder.handle(poll)
            preparing.set()
            await linked.wait()
            return await majority(poll)

        async def call(name, request, *others, **named):
            if name == proposer and preparing.is_set() and isinstance(request, Propose):
                raise Unavailable("no answer in time")
            return await plain_call(name, request, *others, **named)

        holder = site.nodes[proposer := site.site.registrars[0]].chain.protocol
        preparing, linked, majority, plain_call = (
            asyncio.Event(),
            asyncio.Event(),
            holder._majority,
            site.call,
        )
        holder._majority, site.call = held_up, call
        editing = asyncio.create_task(site.add_sensor_to(site.first))
        await preparing.wait()
        await apply._apply(site, Request(), print)
        linked.set()
        with suppress(Unavailable):
            await editing
        assert not site.holders()

    run(story)


def test_a_registrar_may_be_away_if_nothing_was_interrupted(run, capsys):
    async def story(site):
        site.away.add(site.site.registrars[0])
        await apply._apply(site, Request(), print)

    run(story)
    assert "Nothing to change" in capsys.readouterr().out
