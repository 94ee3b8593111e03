# An id with sensors in two cells lost one of them

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** Reads, history and the feed by id had one kind only, and the export wrote that one twice.
- **Cause:** An id was looked up to one district, and so one cell.
- **Fix:** An id has every district of its sensors, and reads join their cells. The export keeps from each cell only its
  own kinds. A change to such a list is a recut, since an edit remembers one district for an id.
- **Test:** `tests/client/test_whole_answers.py::test_an_id_gives_each_of_its_sensors_on_every_route`.
- **Scripts:** `shared-id-hides-a-sensor.py`, `multi-kind-sensor-in-two-cells-loses-a-kind.py`
