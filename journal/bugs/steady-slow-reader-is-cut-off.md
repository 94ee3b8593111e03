# A slow reader was dropped as stalled

- **Found by:** A model tester, on 0.3.1.
- **How it showed:** A reader that took 100 kB/s without a pause lost its connection after 12 s.
- **Cause:** A stall ended only when the node could write again, and for that a third of the kernel's buffer of 4 MB had
  to drain.
- **Fix:** The kernel holds at most 64 KiB unsent, and a stall is dated from the reader's last progress.
- **Test:** `test_a_slow_reader_is_stalled_only_once_it_takes_nothing`
- **Script:** `steady-slow-reader-is-cut-off.py`
