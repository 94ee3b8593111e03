# Devices that posted their stored readings at once jammed both hubs

- **Found by:** A model tester.
- **How it showed:** Of 600 posts of 250 KB, 25 were confirmed. None got 429, and each hub grew past 1.3 GB.
- **Cause:** Posts were read 2,000 at a time, and queued by number alone.
- **Fix:** The parser's deadline, and `hub/admission.py`: large posts share 8 MiB, and any post gets 429 after 6 s. Bodies that are still coming share 64 MiB.
- **Test:** `tests/hub/test_server.py`: those on 429 and on large bodies.
- **Cost:** A sender that does not repeat loses a post that has waited 6 s.
