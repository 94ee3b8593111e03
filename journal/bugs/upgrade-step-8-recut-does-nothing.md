# The upgrade's `apply --recut` did nothing

- **Found by:** Two model testers.
- **How it showed:** It said that there was nothing to change. Border gateways never learned their other cell's nodes,
  and a site on the default rules kept their old `chance`.
- **Cause:** `--recut` needed some other difference, so that running it twice would be harmless. A folder with no
  `alerts.toml` always kept its rules.
- **Fix:** It also recuts a site that has never had an `apply`, or whose cells would now be placed otherwise. The
  default rules of an earlier release are taken as the defaults.
- **Test:** `test_a_recut_is_made_when_asked_for_unless_it_has_just_been_made`, and
  `test_a_site_on_the_default_rules_of_an_earlier_release_takes_up_the_present_ones`.
- **Script:** `upgrade-step-8-recut-does-nothing.py`, `upgrade-step-3-keeps-old-default-rules.py`
