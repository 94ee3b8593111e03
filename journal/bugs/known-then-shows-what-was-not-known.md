# The map's "known then" showed what was not known then

- **Found by:** A model tester, in Chromium, on 0.4.0.dev1.
- **How it showed:** After late data, a spot had today's value, a chart ended on the exact one, and a sensor claimed to have had no
  neighbours. An alert lacked its times and advice, a window that was published two minutes late looked punctual, and a later outage had
  lasted -160 s.
- **Cause:** Only the panel's own row was read as first published.
- **Fix:** Spots and charts are read with `view=first`, and alerts come from what was open then. The page says so if a window was published
  only later, or an outage began later. Late data deletes an estimate's evidence, so the page says that this is not known.
- **Cost:** A spot beside a suspect sensor uses that sensor's present stand-in, which late data may have revised. A chart has each window's
  first value, even if it had been revised by the time on show.
- **Test:** `tests/web/test_outages.py::test_known_then_has_what_each_panel_showed_live`, and the two after it
- **Script:** None.
