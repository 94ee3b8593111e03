# Many outages kept the read workers busy

- **Found by:** A model that checked the read path.
- **How it showed:** With 12,000 gateways silent, `/v1/outages` took over 90 s.
- **Cause:** Not that of the first sighting for certain. One outage of 12,100 gateways took only 2.6 s. But each outage decoded its cells' blocks again, so 361 outages of nine gateways took 15.7 s.
- **Fix:** Each worker keeps the last four blocks that it has read. The 361 then took 7.2 s. These are single runs on busy cores, with 72,600 sensors in three cells.
- **Cost:** The memory of those blocks. The time still grows with the number of outages, and more than four cells can defeat the cache.
- **Test:** `tests/outages/test_ranking.py`.
