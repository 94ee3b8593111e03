# A waiting change undoes a calibration that begins meanwhile

- **Found by:** A model tester, on the work towards 0.3.0. Release 0.2.0 does not have it.
- **How it showed:** A dated calibration began while a later `apply --in-seconds` was waiting. Exact values lost it when
  that change took effect.
- **Cause:** `_with_earlier` keeps the corrections that have begun when the command runs, not when the change applies.
- **Fix:** Still open. The patch below passes the script and `tests/admin`, but has not had the whole suite.
- **Script:** `delayed-change-undoes-a-begun-calibration.py`

```diff
diff --git a/src/vicinal/admin/apply.py b/src/vicinal/admin/apply.py
index eee039d..797823c 100644
--- a/src/vicinal/admin/apply.py
+++ b/src/vicinal/admin/apply.py
@@ -6,6 +6,8 @@ import tempfile
 import time
 from collections.abc import Callable, Sequence
 from contextlib import suppress
+from dataclasses import replace
+from functools import cache
 from pathlib import Path
 
 import msgspec
@@ -151,7 +153,7 @@ def _describe(site: Site, request: Request, news: dict[str, News], say: Say) ->
         wanted = msgspec.structs.replace(in_force, mutes=request.mute(site, in_force.mutes))
     else:
         wanted = wanted_settings(site.path, site.settings, in_force)
-    change = work_out(site, request, in_force, wanted, now_s or time.time())
+    change = _work_out(site, request, in_force, wanted, now_s or time.time())
     differences = change.lines + [
         f"On {name}, which has settings of its own: {line}"
         for name, theirs in held.items()
@@ -219,15 +221,31 @@ def _check_heirs(site: Site, change: Change, news: dict[str, News]) -> None:
                 )
 
 
+def _asked_window(site: Site, change: Change, lead_s: int | None, now_s: float) -> int:
+    window_s = site.settings.timing.window_s
+    if lead_s is None and change.recut_because:
+        lead_s = RECUT_LEAD_S
+    elif lead_s is None:
+        lead_s = LIST_LEAD_WINDOWS * window_s if change.contents.city else 0
+    return math.ceil((now_s + lead_s) / window_s)
+
+
+def _work_out(site: Site, request: Request, old: SharedSettings, new: SharedSettings, now_s: float) -> Change:
+    """A calibration that begins while the change waits for its first window counts as begun."""
+    request = replace(request, sensors=request.sensors and cache(request.sensors))
+    change = work_out(site, request, old, new, now_s)
+    first = max(_asked_window(site, change, request.lead_s, now_s), site.earliest_change(now_s))
+    last_s = site.settings.timing.start_s(first - 1)
+    if any(now_s < each.from_s <= last_s for each in site.newest.corrections):
+        return work_out(site, request, old, new, last_s)
+    return change
+
+
 def _header(site: Site, change: Change, lead_s: int | None, now_s: float) -> Header:
     timing, plan = site.settings.timing, site.plans[-1]
     if change.recut_because and plan.first_window > timing.window_at(now_s):
         raise InputError(f"plan {plan.number} only begins at {_start(site, plan)}; recut again after that")
-    if lead_s is None and change.recut_because:
-        lead_s = RECUT_LEAD_S
-    elif lead_s is None:
-        lead_s = LIST_LEAD_WINDOWS * timing.window_s if change.contents.city else 0
-    first_window = math.ceil((now_s + lead_s) / timing.window_s)
+    first_window = _asked_window(site, change, lead_s, now_s)
     header = change.header(site, max(first_window, site.earliest_change(now_s)), now_s)
     mutes = _dated_mutes(site, change.settings.mutes, now_s, header.first_window > first_window)
     return msgspec.structs.replace(header, settings=msgspec.structs.replace(change.settings, mutes=mutes))
diff --git a/tests/admin/test_changes.py b/tests/admin/test_changes.py
index 7f8e8dd..83f4b28 100644
--- a/tests/admin/test_changes.py
+++ b/tests/admin/test_changes.py
@@ -7,12 +7,15 @@ from msgspec.structs import replace
 from tests.admin.editing import decide, proposed
 from tests.node.changing import city_of, rows_of
 from tests.site.cities import files_in, grid_city, vicinal
+from vicinal.admin.apply import _work_out
+from vicinal.admin.changes import Request
 from vicinal.core.configuration import Correction, District
 from vicinal.core.errors import InputError, Unavailable
 from vicinal.core.kinds import Kind
 from vicinal.core.rules import DEFAULT_RULES
 from vicinal.recording.sensors import write_sensors
 from vicinal.site.gateway_file import GatewayFile
+from vicinal.site.plan import Contents
 from vicinal.site.provisioning import enrolment
 from vicinal.site.provisioning.create import create_site
 from vicinal.site.shared import wanted_settings
@@ -168,6 +171,15 @@ def test_a_correction_that_has_not_begun_goes_with_its_date(site):
     assert proposed(site, city, (postponed,), now_s=2500).contents.corrections == (present, early, postponed)
 
 
+def test_a_correction_that_begins_while_a_change_waits_goes_on(site):
+    city = city_of(rows(site) | {"s1": [*rows(site)["s1"][:2], Kind.PM25, *rows(site)["s1"][3:]]})
+    early, later = (Correction("s1", Kind.PM25, at, 2 + at) for at in (2000, 9000))
+    decide(site, 1, city, corrections=(early,), now_s=1000)
+    for lead_s, kept in (100, (later,)), (900, (early, later)):
+        request = Request(lambda _: Contents(city, corrections=(later,)), lead_s=lead_s)
+        assert _work_out(site, request, site.shared, site.shared, 1500).contents.corrections == kept
+
+
 def test_boundaries_must_name_the_lists_districts(site):
     with pytest.raises(InputError, match="--district-id-property"):
         proposed(site, districts={"7": District("Docks")})
```
