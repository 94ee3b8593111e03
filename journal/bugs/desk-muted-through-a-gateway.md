# The desk could mute any share of the devices through a gateway

- **Found by:** a model tester, on 2aa65bc0.
- **How it showed:** Staff muted a gateway with one device, and then moved half of the site to it.
- **Cause:** A gateway's devices were counted only as its mute was made.
- **Fix:** A row that brings a device to a muted gateway counts too. A gateway's mute counts the devices of scheduled lists. Devices that the desk added that day do not raise the limit for the others.
- **Cost:** Rows that give a device the role `evidence`, another district or a gateway that cannot hear it are still not counted: the limit is on retirements and mutes.
- **Test:** `tests/desk/test_guards.py`
