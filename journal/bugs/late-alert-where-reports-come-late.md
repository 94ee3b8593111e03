# Not reproduced: a late alert in a district whose reports come late

- **Found by:** The former simulation of alerts, [five times in about 350 seeds](../alert-versions.md). It did not recur on its seed.
- **Cause:** Unknown. That simulation had stand-ins for the worker and the reads, and has been deleted.
- **Attempt:** The whole simulation times every alert on the real code. Seeds 9101 to 9106, but for 9104, had 223 alerts under 23 faults, and none was late.
  That is too few to rule it out. [One cause of late alerts](alert-in-missed-window-is-late.md) has been fixed since, but nothing shows that it was this one.
- **Test:** None, as no case shows it.
