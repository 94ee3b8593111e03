# `export --validated` sometimes aborted after it had written its file

- **Found by:** a model, in a rerun of a tester's script on busy cores.
- **How it showed:** "terminate called without an active exception", and a signal in place of exit 0.
- **Cause:** `pq.read_table` was given Python's bytes. An Arrow thread that frees them needs the interpreter, which may be exiting by then.
- **Fix:** It reads a copy in Arrow's own memory. Of 1,200 processes that read a small file and exit, 11 aborted before, and none after.
- **Cost:** One copy of a day's compressed file.
- **Test:** `tests/archive/test_encoding.py` checks only that the reader holds no Python object. The race itself is too rare for CI.
