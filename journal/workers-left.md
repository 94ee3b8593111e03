# What is left to do for workers, memory and loading

**Absorbing once.** A standby that absorbs a window late saves one absorb of about 30 ms for each cell while gateways flap, and pays it at a takeover. Only the third
replica could do so for free, which is about a sixth of absorbing. Dropping the third model would save a third of it, and in a sketch a quarter of the workers' memory. But a roll, `/safe-to-stop` and
a second failure would then all have to wait for a model. That needs fault runs of its own, and neither was built.

**Mapped history and habits** turn memory into cache that was never tried under pressure. `vicinal bench --aged` now shows what eight days of habits cost. At 40,000 sensors
three nodes took 1,242 MB against 1,144, in one run each, and no more CPU. In that run, with gateways flapping, each standby's worker took only 7% of all workers' CPU. A million was not run.

**`vicinal load`** takes 1.15 s for each 60 s window of 12,000 slow devices, so 14 hours a month on one core. Estimates are 54% of it, learning 22%, and hubs' reports 20%.
Under an hour needs 83 ms. Days side by side on 14 cores would give that, but each would start without the habits and the last readings that its bounds rest on, so
results would be worse than a replay's. An exact way is for one process to absorb and learn, and for others to estimate from its snapshots. Its serial part is about 0.4 s, unless it learns far less often.
