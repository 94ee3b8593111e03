# On starved cores a worker was killed before it had started

- **Found by:** A model that was testing gateways on three busy cores, on 0.3.0.
- **How it showed:** The worker, which has a low priority, was still importing after 60 s. It was killed as hung and
  began again, so the overload sustained itself.
- **Cause:** Only the time on the wall counted.
- **Fix:** A worker that has yet to answer is kept while its CPU time grows, up to 60 s of that.
- **Test:** `tests/node/test_workers.py::test_a_worker_that_is_starting_is_ended_only_once_it_stands_still_or_spins`.
