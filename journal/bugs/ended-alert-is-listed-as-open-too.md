# An alert was listed as ended, and then as open

- **Found by:** Fresh seeds of the simulation of alerts' schedules.
- **How it showed:** In schedules 50032, 60009, 60048 and 60066 on 30 s windows, and 60092 on 10 and 120 s. In 60051 an alert got no ending.
- **Causes:** In 50032, a checkpoint had withdrawn an alert from a gap. A builder that lacked that checkpoint went on with the alert, and
  merging took its word, since a withdrawal of that sort is not counted among a track's endings. In the others, a checkpoint was left behind unseen, but
  builders took up its fork, which also led to its ending of an alert that went on. In 60051, one alert's fork hid another that had been left out.
- **Fix:** Merging drops an alert that is older than a fork which its builder lacked. Builders leave such a block's fork to the search of
  gaps. No ending is listed or sent for an alert that is open. A fork hides only the alerts that its block names.
- **Cost:** None.
- **Test:** `tests/alerts/test_schedules.py::test_it_is_one_story_when_a_builder_lacks_the_block_that_set_an_alert_aside`.
