# A dark district of a stopped cell is dark twice

- **Found by:** The whole simulation, seed 402118 at a61783e9.
- **How it showed:** For up to 11 s of a long outage, all nodes listed two open `dark` alerts for one district, from 22:15:20 and 22:16:30.
- **Cause:** Read from the record and the code: the cell had opened its own just before it stopped. The other nodes then raised the stoppage's, whose id follows from the cell's last window. They may hold no block of that cell.
- **Fix:** The stoppage's alert is listed with `replaced_by` while the cell's own is open, and ends as `replaced`, where it was `cleared` with the district still dark. Readers find the twin in the cell's records, so nothing new is stored.
  A webhook gets neither step if a replica has the receipt for the cell's own opening. Alertmanager gets it as firing only while it does not list the cell's own.
- **What was not kept:** Saying nothing whenever the block has a `dark`, since its nodes may have died before they sent it. Posting under the cell's own labels, which across a partition could fire it again for a day after its end.
- **Cost:** While a cell is stopped, three nodes read each Alertmanager's list every 15 s. If no replica answers, a webhook is still told a second opening, and then that it was replaced.
- **Tests:** `tests/alerts/test_api.py::test_a_district_that_is_dark_when_its_cell_stops_keeps_its_one_alert`, and three in `test_stoppages.py`.
