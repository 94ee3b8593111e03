# A sensor's former gateway could overrule its present one

- **Found by:** A model tester.
- **How it showed:** After a sensor had moved, a forged report with its old gateway's token turned an exact 20 into an exact 900.
- **Cause:** Nodes take a report under any list that its gateway once had, and kept whichever report claimed more readings.
- **Fix:** At level 3 such a report is *relayed*. It counts only where the sensor's own gateway lacks a reading, and a whole report or
  a mean from that gateway displaces it, whichever comes first. A block marks relayed sensors in the top bit of `extra`.
- **Second fix:** A model tester found that the first one gave wrong values with no fault (`new-gateways-one-reading-displaces-a-whole-window.py`). A gateway that first hears a fast
  sensor late in a period has one reading in every period, and that displaced the former's ten. A report that is marked short is no longer whole. If the former gateway has more readings than a
  whole one, and another mean, nobody can tell a forgery from such a changeover. The own mean then stands, but is partial with room for the other, and `status` names the sensor.
  Another found that this never ended. It now does once the own gateway has as many readings.
- **Tried on paper:** Refusing such reports, at once or after some time. A gateway that is cut off over the move, or that runs until
  its successor is installed, sends the very same ones, and confirmed readings would be lost. For the same reason it is still
  believed for a window that the present gateway has not heard whole, until its token is revoked.
- **Cost:** In that case the readings that only the former has do not count, and an old token can still widen a bound.
- **Test:** `tests/node/test_relayed.py`.
