# With 200 gateways, the demo showed no alert during its outage

- **Found by:** A model, in a replay of the demo's story. 4dece0a does the same. It is the size that the demo picks on four cores.
- **How it showed:** The district that the demo follows got only a warning, with the air at 108 µg/m³ and a bound from 42.
- **Cause:** It followed the darkest district, which there is 68% silent. The smoke comes within two minutes, so bounds allow that the outage stayed clean, as the manual promises.
- **Fix:** It follows the darkest of those that are at most 46% silent. With 40 gateways that is the same district as before.
- **Cost:** None.
- **Test:** `tests/live/test_demo.py`.
