# What-if gave under a third of the real outage's width

- **Found by:** The developers, who are models, with `benchmarks.outages.whatif --seed 12000`.
- **How it showed:** One run's ratio was 0.28. It still repeats: the least of 191 rows is 0.30, and the median 1.00.
- **Cause:** A real outage changes what is learned. Giving the what-if parts of the real run's model shows which.

  | Run | Least ratio | With its own kernel refitted | With the real kernel | With the real hold-outs |
  |---|---|---|---|---|
  | 12009, PM2.5 | 0.37 | 0.37 | 0.97 | 0.37 |
  | 12003, Leq | 0.30 | 0.30 | 0.30 | 1.03 |

  In the first, a refit turned the real run's wind two windows before the end. The rim then seemed to point to a plume of 47 µg/m³, where it had shown 4, which is the leap that was seen.
  In the second, the real outage had drawn other hold-outs.
- **Attempt:** Refitting without the dead gateways did not help, as the table shows. To match, a what-if would have to learn the whole outage again, window by window, from a model of its start that no node keeps.
- **State:** Traced, and not changed. The real bound was the needlessly wide one in the first run, and a what-if promises nothing and decides no alert.
