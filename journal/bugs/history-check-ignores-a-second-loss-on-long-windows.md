# On long windows, the history check missed that the majority was lost again

- **Found by:** Seed 400177 of the whole simulation, at 6b1589bf, with 60 s windows.
- **How it showed:** "It took 164.6 s" to resume after a stall. The window that the stall had missed was read 3.6 s after its end. The next closed after 57 s, but all nodes had lost their power after 46.5 s.
- **Cause:** The check was wrong. It allowed until 15 s after that close, but looked for another loss of the majority only in the first 30 s.
- **Fix:** It looks for one in all the time that it allows. After a loss that comes later than 30 s, the last missed window must still have been read within 30 s. Nothing changes for windows of up to 15 s.
- **Test:** `tests/chaos/test_times.py`. Three of its forged histories must still fail.
