# A history lacked missed windows, and did not say so

- **Found by:** A model tester.
- **How it showed:** After a node was down for six hours, the client gave 78 of 2,162 windows, with no error or warning.
  Apart from that, a page could be empty and have a next one.
- **Cause:** A history read the blocks that exist, and knew only the gaps of clean restarts.
- **Fix:** It compares the confirmed windows with those that the cell owes, and lists the rest in `gaps`. `gaps=refuse`, CSV
  and the client's history with a start are refused instead. A plain request stays 200, so that existing programs are not
  shut out for as long as the filling takes. A page goes on past empty periods. That search ends after 5 s, so a long one can
  still give an empty page: jumping by the sensor lists was rejected, since a block need not be built under the list that was
  due.
- **Cost:** Up to three more confirmed reads for a page of history.
- **Test:** `tests/api/test_missed.py`.
- **Script:** `history-silently-lacks-missed-windows.py`.
