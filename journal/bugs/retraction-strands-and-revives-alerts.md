# A retraction left a told alert open for good, and reopened an ended one

- **Found by:** A model tester. 4dece0a has it too.
- **How it showed:** After `time accept --retract-from T`, an alert that had cleared since T was open again under a lower version, and paged in clean air.
  One that had opened since T left the list, and its receiver never got an ending.
- **Cause:** Alerts live only in blocks, and a retraction removes those. Retracting a past period also cut the links to all earlier records.
- **Fix:** A node first saves what the blocks had told, in `retracted-alerts-*.msgpack`. For a day, its builders put back whatever their tracks lack: endings
  and corrections are issued again under their keys, and open alerts go on. The retracted windows are only filled in, and raise nothing. Until that block, the districts are `incomplete`. From level 3, versions are
  [lifted](opening-has-a-lower-version-than-its-warning.md), so a step back lowers none. Withdrawing all open alerts would have been simpler, but would page again for a hazard that goes on.
- **Second try:** Another model tester found two faults in that, both after a step back. The future blocks were lifted too until the node restarted, so
  now only retractions that a node has applied count. And an ending that was dated anew came under a new key, so it now counts as told.
- **Cost:** The retracted summaries are read once at that start. Records that began and ended in the future are dropped. Outages needed [a fix of their own](retraction-drops-told-outages.md).
- **Test:** `tests/alerts/test_retracted.py`.
- **Script:** `retraction-strands-and-revives-alerts.py`.
