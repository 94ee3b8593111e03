"""A whole gateway, on real sockets, with windows of one second."""

import asyncio
import contextlib
import itertools
import os
import random
import signal
import sys
import time

import msgspec
import pytest
import uvloop

from tests.gateway.centre import Centre, true_time, until
from tests.gateway.serving import gateway_of
from tests.gateway.street import make_file, make_readings, make_roster
from tests.site.cities import vicinal
from vicinal.aio import Background, first_good
from vicinal.core.errors import Damaged, InputError
from vicinal.core.reports.report import HOLD_WINDOWS, Assignment, ChainProof, Outcome, decode_report
from vicinal.core.sensors.schedule import Schedule
from vicinal.core.timing import Timing
from vicinal.gateway import control, service
from vicinal.gateway.config import Kept, read_kept
from vicinal.gateway.inputs.settings import Inputs, UdpSettings
from vicinal.gateway.notices import Notices
from vicinal.gateway.service import Gateway
from vicinal.gateway.spool.spool import Entry, Spool, read_spool
from vicinal.gateway.uplink import sender
from vicinal.gateway.windowing.aggregate import Aggregator


@pytest.fixture
def play(tmp_path):
    async def main(story):
        async with Centre(tmp_path, Timing(1, 1)).running() as centre:
            await story(centre)

    return lambda story: uvloop.run(main(story))


def spooled(centre, outcome):
    return {entry.window for entry in read_spool(centre.data) if entry.outcome is outcome}


def test_it_leaves_a_paused_and_a_dead_replica_and_drifts_back(play):
    async def story(centre):
        first, second, third = centre.replicas
        async with gateway_of(centre):
            await until(lambda: first.stored)
            first.awake.clear()
            await until(lambda: second.stored)
            await second.stop()
            await until(lambda: third.stored)
            first.awake.set()
            back_s = true_time()
            await until(lambda: first.stored[-1][1].window > back_s)
            closed = {entry.window for entry in read_spool(centre.data)}  # Some may be on their way.
            # A busy machine may hold this process, and so the sensors too, for a whole window.
            closed |= set(range(min(closed), max(closed))) & centre.fed
            await until(lambda: closed <= centre.windows(), timeout_s=12)

    play(story)


def test_it_opens_no_second_connection_to_a_crowded_centre_unless_it_loses_its_first(play, monkeypatch):
    """A busy machine must not make it give up on an answer."""

    def patiently(tasks, attempts, good, stagger_s=0.0, patience_s=None):
        return first_good(tasks, attempts, good, stagger_s, patience_s and 20.0)

    monkeypatch.setattr(sender, "first_good", patiently)

    async def story(centre):
        first, second, third = centre.replicas
        await second.stop()
        await third.stop()
        first.crowded_s = 60.0
        async with gateway_of(centre):
            await until(lambda: first.stored)
            await second.start()
            await third.start()
            first.delay = lambda: 0.6
            await until(lambda: len(first.stored) >= 6)
            assert second.batches == third.batches == []
            await first.stop()
            await until(lambda: second.stored or third.stored)

    play(story)


@pytest.mark.parametrize("trouble", ["refuses", "hangs"])
def test_it_leaves_a_crowded_node_that_stores_nothing_while_its_report_is_still_live(play, trouble):
    async def story(centre):
        first, second, third = centre.replicas
        await second.stop()
        await third.stop()
        first.crowded_s = 60.0
        async with gateway_of(centre):
            await until(lambda: first.stored)
            await second.start()
            await third.start()
            if trouble == "refuses":
                first.outcome = Outcome.RETRY
            else:
                first.awake.clear()
            await until(lambda: second.stored or third.stored, timeout_s=8)

    play(story)


def test_a_report_that_is_acknowledged_after_its_race_was_given_up_is_not_sent_again(play, monkeypatch):
    async def story(centre):
        first, second, third = centre.replicas
        second.outcome = third.outcome = Outcome.RETRY
        monkeypatch.setattr(sender, "retry_s", lambda *_: 3.0)
        async with gateway_of(centre):
            await until(lambda: first.stored)
            delays_s = iter([2.5])
            first.delay = lambda: next(delays_s, 0.0)
            await until(lambda: len(first.stored) >= 9)
        windows = [report.window for _, report in first.stored]
        assert len(windows) == len(set(windows))

    play(story)


def test_while_the_nodes_store_nothing_only_the_newest_live_report_is_tried_again(play, monkeypatch):
    monkeypatch.setattr(sender, "retry_s", lambda *_: 0.05)
    monkeypatch.setattr(sender, "LIVE_S", 600.0)

    async def story(centre):
        def offered():
            return [decode_report(r).window for _, batch in centre.replicas[0].batches for r in batch.reports]

        for replica in centre.replicas:
            replica.outcome = Outcome.RETRY
        monkeypatch.setattr(sender.Uplink, "_backlog_pause_s", lambda _: 600.0)
        async with gateway_of(centre):
            await until(lambda: len(set(offered())) >= 3)
            oldest, seen = min(offered()), len(offered())
            await until(lambda: len(offered()) >= seen + 30)
            assert offered()[seen:].count(oldest) <= 1
            centre.replicas[0].outcome = Outcome.STORED
            await until(lambda: oldest in centre.windows())

    play(story)


def test_a_held_uplink_spools_and_delivers_on_resuming(play):
    async def story(centre):
        control.hold(centre.data)
        async with gateway_of(centre):
            await until(lambda: len(spooled(centre, Outcome.RETRY)) >= 2)
            assert not any(replica.batches for replica in centre.replicas)
            waiting = spooled(centre, Outcome.RETRY)
            control.resume(centre.data)
            await until(lambda: waiting <= spooled(centre, Outcome.STORED))
        assert waiting <= centre.windows()

    play(story)


def test_dying_between_spool_and_acknowledgement_loses_nothing(play):
    async def story(centre):
        for replica in centre.replicas:
            replica.outcome = Outcome.RETRY
        async with gateway_of(centre):
            await until(lambda: any(batch.reports for _, batch in centre.replicas[0].batches))
        sent = {body for _, batch in centre.replicas[0].batches for body in batch.reports}
        assert sent <= {entry.report for entry in read_spool(centre.data)}
        assert not spooled(centre, Outcome.STORED)
        centre.replicas[2].outcome = Outcome.STORED
        acknowledged = set()
        async with gateway_of(centre, on_stored=lambda entry: acknowledged.add(entry.report)):
            await until(lambda: sent <= acknowledged)

    play(story)


def test_live_windows_pass_a_backlog_which_waits_as_told_and_drains_oldest_first(play):
    async def story(centre):
        file, old = centre.file, range(int(true_time()) - 1000, int(true_time()) - 500)
        spool, closer = (
            Spool(centre.data, Notices("g")),
            Aggregator(file.roster, file.timing, file.kind_table),
        )
        spool.trust(7)
        for window in old:
            spool.add(window, 7, closer.close(window, make_readings(file.roster, 1)), b"")
        for replica in centre.replicas:
            replica.busy_for_backlog = True

        def backlog_batches():
            batches = sorted((pair for r in centre.replicas for pair in r.batches), key=lambda pair: pair[0])
            return [(s, b) for s, b in batches if b.reports and decode_report(b.reports[0]).window in old]

        async with gateway_of(centre):
            await until(lambda: len(centre.windows()) >= 2 and len(backlog_batches()) >= 2)
            (first_s, first), (second_s, _) = backlog_batches()[:2]
            assert second_s - first_s >= 1 and len(first.reports) == 64 and first.backlog >= 500 - 64
            for replica in centre.replicas:
                replica.busy_for_backlog = False
            await until(lambda: set(old) <= centre.windows())
        stored = sorted((s, report.window) for r in centre.replicas for s, report in r.stored)
        assert [window for _, window in stored if window in old] == list(old)

    play(story)


def test_a_slow_and_uneven_link_delivers_without_asking_every_replica(play):
    async def story(centre):
        rng = random.Random(0)
        for replica in centre.replicas:
            replica.delay = lambda: 0.3 + rng.uniform(0, 0.4)
        async with gateway_of(centre):
            await until(lambda: len(centre.windows()) >= 5)
        assert sum(len(replica.stored) for replica in centre.replicas) < 2 * len(centre.windows())

    play(story)


def test_refused_reports_are_kept_and_offered_again_after_a_restart(play):
    async def story(centre):
        centre.replicas[0].outcome = Outcome.REFUSED
        async with gateway_of(centre):
            await until(lambda: "refused" in centre.notices())
        refused = spooled(centre, Outcome.REFUSED)
        centre.replicas[0].outcome = Outcome.STORED
        async with gateway_of(centre):
            await until(lambda: refused and refused <= centre.windows())

    play(story)


@pytest.mark.parametrize("error", ["1970", "yesterday", "tomorrow"])
def test_what_a_wrong_clock_filed_is_sent_only_under_the_right_time(play, monkeypatch, error):
    """The readings are stamped by the wrong clock too, and this centre would store anything."""
    began_s = true_time()
    shift_s = {"1970": 20 - int(began_s), "yesterday": -86_400, "tomorrow": 86_400}[error]

    async def story(centre):
        monkeypatch.setattr(time, "time", lambda: true_time() + shift_s)
        async with gateway_of(centre, inputs=Inputs(UdpSettings(stamped_by="gateway"))):
            await until(lambda: "the clock is" in centre.notices() and len(read_spool(centre.data)) > 2)
            assert not centre.windows()
            monkeypatch.setattr(time, "time", true_time)
            corrected_s = true_time()
            await until(lambda: centre.windows() and min(centre.windows()) < corrected_s - 1)
        assert all(began_s - 1 <= window <= true_time() for window in centre.windows())
        for _, report in (pair for replica in centre.replicas for pair in replica.stored):
            if any(report.counts):
                assert report.means == centre.values[:, report.window % 1000].tobytes()

    play(story)


def test_a_report_whose_receipt_is_late_as_a_leap_ends_is_not_filed_again(play, monkeypatch):
    monkeypatch.setattr(service, "CHORES_S", 0.05)

    def leap(centre, by_s):
        monkeypatch.setattr(time, "time", lambda: true_time() + by_s)
        for replica in centre.replicas:
            replica.skew_s = by_s

    async def story(centre):
        def sent():
            batches = (batch for replica in centre.replicas for _, batch in replica.batches)
            reports = (decode_report(body) for batch in batches for body in batch.reports)
            return {(report.window, report.means) for report in reports if any(report.counts)}

        async with gateway_of(centre):
            await until(centre.windows)
            leap(centre, 50)
            await until(lambda: sum(window > true_time() for window, _ in sent()) > 3)
            for replica in centre.replicas:
                replica.awake.clear()
            before = sent()
            await until(lambda: sent() - before)
            unanswered = max(sent() - before)[1]
            leap(centre, 0)
            ended_s = true_time()
            await asyncio.sleep(1.1)
            for replica in centre.replicas:
                replica.outcome = Outcome.RETRY
                replica.awake.set()
            await asyncio.sleep(0.1)
            for replica in centre.replicas:
                replica.outcome = Outcome.STORED
            await until(lambda: any(ended_s + 6 < window < true_time() for window in centre.windows()))
        assert [means for _, means in sent()].count(unanswered) == 1

    play(story)


@pytest.mark.parametrize("wrong_s", [86_400, 40 * 86_400, 3650 * 86_400])
@pytest.mark.parametrize("wrong", ["ahead", "ahead with the centre", "behind at the last write"])
def test_no_clock_makes_it_delete_an_acknowledged_report_early(play, monkeypatch, wrong, wrong_s):
    monkeypatch.setattr(service, "STATUS_S", 0.0)
    monkeypatch.setattr(service, "CHORES_S", 0.05)

    async def tidied_twice(centre):
        for _ in range(3):
            (centre.data / control.STATUS).unlink(missing_ok=True)
            await until((centre.data / control.STATUS).exists)

    async def story(centre):
        old = int(true_time()) - 1000
        spool = Spool(centre.data, Notices("g"))
        spool.settle([(spool.add(old, 7, b"report", b""), Outcome.STORED)], true_time())
        if wrong == "behind at the last write":
            os.utime(next(centre.data.glob("spool/*")), (0, true_time() - wrong_s))
        else:
            monkeypatch.setattr(time, "time", lambda: true_time() + wrong_s)
        for replica in centre.replicas:
            replica.skew_s = wrong_s if wrong == "ahead with the centre" else 0
        for _ in range(2):
            async with gateway_of(centre):
                await tidied_twice(centre)
                monkeypatch.setattr(time, "time", lambda: true_time() + 2 * wrong_s)
                await tidied_twice(centre)
            assert old in spooled(centre, Outcome.STORED)
        monkeypatch.setattr("vicinal.gateway.spool.spool.KEEP_S", 0)
        async with gateway_of(centre):
            await until(lambda: old not in spooled(centre, Outcome.STORED))

    play(story)


def test_a_node_that_is_slow_to_shake_hands_is_called_only_once(play):
    async def story(centre):
        callers = []
        for replica in centre.replicas:
            await replica.stop()
        async with contextlib.AsyncExitStack() as stack:
            for link in centre.file.links:
                server = await asyncio.start_server(lambda _, w: callers.append(w), link.host, link.port)
                stack.callback(server.close)
            await stack.enter_async_context(gateway_of(centre))
            await until(lambda: len(callers) >= 3 and len(read_spool(centre.data)) >= 6)
            assert len(callers) == 3
        for caller in callers:
            caller.close()

    play(story)


def test_one_replica_with_a_wrong_clock_does_not_stop_it(play):
    async def story(centre):
        centre.replicas[0].skew_s = 500
        async with gateway_of(centre):
            await until(lambda: centre.replicas[1].stored)

    play(story)


def test_a_new_token_is_picked_up_without_a_restart(play):
    async def story(centre):
        old = msgspec.structs.replace(centre.file, token="revoked")
        async with gateway_of(centre, old, reload=lambda: centre.file):
            await until(centre.windows)

    play(story)


def test_two_gateways_cannot_share_a_spool(play):
    async def story(centre):
        async with gateway_of(centre):
            await until(lambda: centre.replicas[0].batches)
            with pytest.raises(InputError, match="already running"):
                await Gateway(centre.file, centre.data, listen=False).run()

    play(story)


@pytest.mark.live
def test_the_command_runs_light_and_stops_cleanly(play):
    async def story(centre):
        command = "-m", "vicinal", "gateway", centre.site.path, "--id", "g"
        log = centre.data.with_name("log")
        with log.open("wb") as file:
            child = await asyncio.create_subprocess_exec(
                sys.executable,
                *command,
                "--data",
                centre.data,
                stderr=file,
                env=os.environ | {"PYTHONPROFILEIMPORTTIME": "1"},
            )
        try:
            await until(lambda: spooled(centre, Outcome.STORED))
        finally:
            child.send_signal(signal.SIGTERM)
        assert await child.wait() == 0
        assert control.read_status(centre.data).counters["stored"] >= 1
        imported = {line.rpartition("|")[2].strip() for line in log.read_text().splitlines()}
        assert "numpy" in imported
        assert not imported & {"scipy", "pyarrow", "cryptography", "rich", "aiohttp"}

    play(story)


def test_no_flipped_bit_in_the_kept_plan_is_taken_for_a_plan(tmp_path):
    file = make_file(make_roster(3))
    kept = Kept(3, file.site).assigned(Assignment(2, 5, make_roster(4), (("n1", "127.0.0.1", 9),)), file)
    kept.scheduled(Schedule(2, file.terms), file).save(tmp_path)
    good, whole = read_kept(tmp_path), (tmp_path / "plan.json").read_bytes()
    for place, bit in itertools.product(range(len(whole)), (1, 2, 16)):
        (tmp_path / "plan.json").write_bytes(whole[:place] + bytes([whole[place] ^ bit]) + whole[place + 1 :])
        with contextlib.suppress(Damaged):
            assert read_kept(tmp_path) == good


def test_with_a_damaged_plan_it_says_so_and_reports_by_its_own_file(play):
    async def story(centre):
        centre.data.mkdir()
        Kept(3, centre.file.site).assigned(Assignment(2, 0, make_roster(9), ()), centre.file).save(
            centre.data
        )
        path = centre.data / "plan.json"
        path.write_bytes(path.read_bytes().replace(b"s008", b"s009"))
        async with gateway_of(centre):
            await until(lambda: centre.windows() and "checksum" in centre.notices())
        assert {batch.plan for replica in centre.replicas for _, batch in replica.batches} == {1}

    play(story)


def test_a_kept_plan_of_the_last_release_is_dropped_once_a_report_is_refused(play, monkeypatch):
    """It has no checksum, so it may be the cause."""
    monkeypatch.setattr(service, "CHORES_S", 0.05)

    async def story(centre):
        centre.data.mkdir()
        links = tuple((link.name, link.host, link.port) for link in centre.file.links)
        kept = Kept(1, centre.file.site, Assignment(2, 0, make_roster(9), links), None)
        (centre.data / "plan.json").write_bytes(msgspec.json.encode(kept))
        batches = centre.replicas[0].batches
        async with gateway_of(centre):
            await until(centre.windows)
            assert {batch.plan for _, batch in batches} == {2}
            centre.replicas[0].outcome = Outcome.REFUSED
            await until(lambda: batches[-1][1].plan == 1)

    play(story)


def test_it_names_the_newest_change_that_it_has_heard_of_even_after_a_restart(play, monkeypatch):
    monkeypatch.setattr(service, "CHORES_S", 0.05)

    async def story(centre):
        for replica in centre.replicas:
            replica.plan, replica.proof = 7, ChainProof(7, 6, b"signed")
        async with gateway_of(centre):
            await until(lambda: read_kept(centre.data))
        for replica in centre.replicas:
            replica.plan, replica.proof = 1, None
        async with gateway_of(centre):
            heard = len(batches := centre.replicas[0].batches)
            await until(lambda: len(batches) > heard + 1)
            assert (batches[-1][1].newest, batches[-1][1].proof) == (7, ChainProof(7, 6, b"signed"))

    play(story)


def test_an_order_for_a_folder_where_no_gateway_has_run_is_refused(tmp_path):
    centre = Centre(tmp_path, Timing())
    for option in ("--hold", "--resume", "--trust-clock"):
        assert "no gateway has run" in vicinal("gateway", centre.site.path, "--id", "g", option, code=2)
    assert not centre.site.gateway_data_dir("g").exists()


def test_a_backlog_that_is_never_settled_is_still_offered_whole(play, monkeypatch):
    monkeypatch.setattr(sender, "retry_s", lambda *_: 0.01)
    monkeypatch.setattr(sender, "RETRY_AFTER_S_MAX", 0.01)

    async def story(centre):
        file, old = centre.file, range(int(true_time()) - 1000, int(true_time()) - 800)
        spool, closer = (
            Spool(centre.data, Notices("g")),
            Aggregator(file.roster, file.timing, file.kind_table),
        )
        spool.trust(7)
        for window in old:
            spool.add(window, 7, closer.close(window, make_readings(file.roster, 1)), b"")
        for replica in centre.replicas:
            replica.busy_for_backlog = True

        def offered(replica):
            return {decode_report(body).window for _, batch in replica.batches for body in batch.reports}

        async with gateway_of(centre):
            await until(lambda: all(offered(replica) >= set(old) for replica in centre.replicas))

    play(story)


@pytest.mark.parametrize("late, batch", [(False, 64), (True, 64), (False, 1)])
def test_after_a_gap_its_newest_reports_go_first_even_around_a_close(play, monkeypatch, late, batch):
    """With `late`, every answer comes after its race was given up."""

    async def lost_race(*args):
        await first_good(*args)

    monkeypatch.setattr(sender, "until_quiet_s", lambda *_: 60.0)
    monkeypatch.setattr(sender, "first_good", lost_race if late else first_good)
    monkeypatch.setattr(sender, "BATCH_REPORTS_MAX", batch)

    async def story(centre):
        file, now = centre.file, int(true_time())
        spool = Spool(centre.data, Notices("g"))
        closer = Aggregator(file.roster, file.timing, file.kind_table)
        spool.trust(7)
        for window in (missed := range(now - 400, now - 13)):
            spool.add(window, 7, closer.close(window, make_readings(file.roster, 1)), b"")
        for replica in centre.replicas:
            replica.outcome = Outcome.RETRY
        async with gateway_of(centre):
            await until(lambda: all(any(b.reports for _, b in each.batches) for each in centre.replicas))
            await asyncio.sleep(0.1)
            for replica in centre.replicas:
                replica.outcome = Outcome.STORED
            await until(lambda: missed[-2] in centre.windows())
        sent = [
            report.window for each in centre.replicas for _, report in each.stored if report.window in missed
        ]
        assert sent == list(missed[::-1][: len(sent)]) and 1 < len(sent) <= HOLD_WINDOWS

    play(story)


def test_after_an_outage_the_backlog_keeps_clear_of_a_node_that_still_hangs(play, monkeypatch):
    monkeypatch.setattr(sender, "LIVE_S", 2.0)
    monkeypatch.setattr("vicinal.gateway.uplink.http.REQUEST_S_MAX", 3.2)

    async def story(centre):
        first, second, third = centre.replicas

        def late(replica):
            return sum(
                b.sent_s > decode_report(r).window + 8 for _, b in replica.batches for r in b.reports[:1]
            )

        async with gateway_of(centre):
            await until(lambda: first.stored)
            first.awake.clear()
            second.outcome = third.outcome = Outcome.RETRY
            await until(lambda: late(second) + late(third) >= 2, timeout_s=60)
            before = late(first)
            await until(lambda: late(second) + late(third) >= 5, timeout_s=60)
            assert late(first) == before

    play(story)


@pytest.mark.parametrize("skew_s", [0, 9])
def test_after_a_long_silence_the_clock_is_judged_before_any_report_goes(play, monkeypatch, skew_s):
    async def story(centre):
        async with gateway_of(centre):
            await until(centre.windows)
            for replica in centre.replicas:
                await replica.stop()
            monkeypatch.setattr(sender, "UNJUDGED_S_MAX", 2.0)
            stopped_s = true_time()
            await until(lambda: sum(window > stopped_s for window in spooled(centre, Outcome.RETRY)) >= 4)
            waiting = {window for window in spooled(centre, Outcome.RETRY) if window > stopped_s}
            for replica in centre.replicas:
                replica.skew_s = skew_s
                await replica.start()
            if skew_s:
                await until(lambda: "the clock is" in centre.notices())
                assert not waiting & centre.windows()
            else:
                await until(lambda: waiting <= centre.windows())

    play(story)


def test_a_race_offers_no_report_once_its_clock_has_lost_its_proof(play):
    async def story(centre):
        gateway = Gateway(centre.file, centre.data)
        async with Background() as background:
            background.spawn(gateway.run())
            await until(centre.windows)
            entry = Entry(7, read_spool(centre.data)[0].report)
            for replica in centre.replicas:
                replica.skew_s = 9
            await until(lambda: not gateway._core.clock_check.verified)
            assert await gateway._uplink._offer(2, [entry], urgent=True) is False

    play(story)
