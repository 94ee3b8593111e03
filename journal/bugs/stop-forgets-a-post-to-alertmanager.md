# A stop just after a post left that alert firing in Alertmanager

- **Found by:** A test that failed now and then on busy cores, on 0.3.0.
- **How it showed:** The node restarted with another `sender`, and the alert under the old labels was never resolved.
- **Cause:** A node noted the labels that it had posted only once the answer had come.
- **Fix:** It notes them before the post, and saves them when it stops.
- **Test:**
  `tests/alerts/test_delivery.py::test_in_alertmanager_a_warning_gives_way_to_its_alert_and_a_new_sender_leaves_nothing_firing`
