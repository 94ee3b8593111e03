# An edit counted dead devices as back

- **Found by:** A model tester.
- **How it showed:** An edit gave 22 of 49 dead devices to another district. Their outage then had 71, with 22 back. Moving them by 15 m ended it.
- **Cause:** Any fall in a group's count was taken for a return, and a moved device forgot when it was last heard.
- **Fix:** The page goes on across an edit, less the devices that have left each group. Their new groups join the same outage. A moved device keeps its times of arrival.
- **Cost:** A leader that starts just at the edit has no earlier page, and counts as before.
- **Test:** `test_an_edit_brings_no_dead_device_back`.
