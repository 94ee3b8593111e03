# Readers of validated hours exited 0 while the desk was dead

- **Found by:** a model tester, on 2aa65bc0.
- **How it showed:** `report --validated` gave a mean of 19.6 for 50.9, and `publish` wrote nothing, both with exit 0.
- **Cause:** Readers checked only that the files had every amendment.
- **Fix:** The desk writes a heartbeat while its rounds succeed. Without one from the last minute, a reader compares the files' stamps with the nodes' digests, and fails if a day up to the end of its period differs. Comparing always was rejected: late data never stops on a large site, so readers would seldom pass.
- **Cost:** One small write every 15 s. With both the desk and the nodes down, validated hours cannot be read.
- **Test:** `tests/validated/test_readers.py`
