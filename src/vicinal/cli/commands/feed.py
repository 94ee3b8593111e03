"""`vicinal feed`"""

import shlex
from pathlib import Path
from typing import Annotated

import typer

RESULTS = "results.parquet"


def command(
    site: Annotated[Path, typer.Argument(help="A site whose gateways or hubs run on this machine.")],
    recording: Annotated[Path, typer.Argument(metavar="DIR", help="A recording of the same sensors.")],
) -> None:
    """Play a recording to the gateways or hubs in real time, shifted to start now, outages included."""
    from vicinal.client.client import Client
    from vicinal.core.errors import VicinalError
    from vicinal.live.field.arrivals import Arrivals
    from vicinal.live.field.feeder import Feeder, from_now
    from vicinal.live.signals import interrupt_on_termination
    from vicinal.recording.folder import Recording
    from vicinal.recording.tables.times import format_time
    from vicinal.site.paths import gateway_data

    interrupt_on_termination()
    source = Recording.open(recording)
    feeder = Feeder(site, source.city, lambda gateway: gateway_data(site, gateway), source.kinds)
    source = source.as_stated(feeder.traits)
    shift_s, frames, outages = from_now(feeder, source)
    first_s = feeder.timing.start_s(feeder.timing.window_at(source.start_s))
    start, end = format_time(first_s + shift_s), format_time(source.end_s + shift_s)
    print(f"Playing {len(source.city):,} sensors from {start} to {end}.\nshift_s {shift_s}")
    print("To score what is published, afterwards:")
    print(" ", shlex.join(["vicinal", "export", str(site), "--out", RESULTS, "--from", start, "--to", end]))
    print(" ", shlex.join(["vicinal", "score", str(recording), RESULTS, "--shift", str(shift_s)]), flush=True)
    arrivals = Arrivals(source.city, source.kinds, feeder.timing, outages, source.end_s + shift_s)
    fed = feeder.play(arrivals.watch(frames), outages)
    print(f"Sent {fed.datagrams:,} datagrams.")
    for refusal in fed.refusals:
        print(f"A hub did not take a message: {refusal}")
    if fed.overdue:
        print(f"This machine fell behind: {fed.overdue:,} of them left after their window had closed.")
    try:
        with Client.for_site(site) as client:
            if not arrivals.wait(client):
                print("Some of the late data is not published yet.")
    except VicinalError as error:
        print(f"The end of the recording may not be published yet: {error}")
