# Not reproduced: an alert was told and not listed

- **Found by:** An old bug's script, on starved cores at dca63f0.
- **How it showed:** The alert of one of 2,038 messages was missing from the list.
- **Cause:** Not traced. It fits [schedule 1102](void-ending-hides-a-later-alert.md), which is fixed.
- **Attempt:** The script [passed twice on a busy core](../checks/eased-checks.md), with 3,058 and 3,034 messages. It is a race, so that proves little.
- **Test:** Only that of schedule 1102.
