# Daily rules read their hours again with no time limit

- **Found by:** A model, in a profile of [chaos seed 13005](../checks/seed-13005.md).
- **How it showed:** On saturated cores, one node's workers spent a quarter of their time reading hours that late means had changed. That took up to 2.8 s at a time, in jobs of up to 4.7 s.
  After 3 s in one job, a worker's cells give up their turns and its node turns gateways' probes away. A live window waits behind such a job.
- **Cause:** The search for corrections between windows stops after a second. The daily rules' reading that follows it was limited only to 720 windows.
- **Fix:** It stops after a second too, and goes on after the next window.
- **Cost:** On starved cores, late data changes a daily rule's verdict some windows later.
- **Test:** `tests/alerts/test_review_time.py::test_hours_that_late_data_has_changed_are_read_again_in_short_jobs`
