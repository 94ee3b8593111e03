# A dark district of a stopped cell is dark twice

- **Found by:** The whole simulation, seed 402118 at a61783e9.
- **How it showed:** For up to 11 s of a long outage, all nodes listed two open `dark` alerts for one district, from 22:15:20 and 22:16:30.
- **Cause:** Read from the record and the code: the cell had opened its own just before it stopped. The other nodes then raised the stoppage's, whose id follows from the cell's last window. They may hold no block of that cell.
- **Fix:** **Open, and not attempted.** Both alerts are true, and neither is an all-clear.
- **Cost:** None.
- **Test:** `tests/alerts/test_stoppages.py::test_a_district_that_is_dark_when_its_cell_stops_keeps_its_one_alert`, an expected failure.
