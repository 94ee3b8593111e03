# An upgrade between unreleased commits forgot the former MQTT sessions

- **Found by:** A model tester, upgrading a gateway from bcb80127.
- **How it showed:** The gateway called `session` damaged. If the topic changed at that restart, none of four queued readings counted.
- **Cause:** The record changed its form under the same name.
- **Fix:** 7b4b0c59 read the first form too. That code was deleted again, since no release wrote it: 4dece0a has no such file.
- **Cost:** None for a gateway that ran a release.
- **Test:** None is left, as the form is gone.
