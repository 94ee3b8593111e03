# A passing S3 error replaced a public day's file with an empty one

- **Found by:** a model tester, on 2aa65bc0.
- **How it showed:** S3 answered 503 to the first part of a 17 MB file. `publish` failed, and the bucket then served 0 bytes.
- **Cause:** Arrow's stream has no abort. Closing it after a failed part completes the upload with the parts so far. The archive and the validated files share that code.
- **Fix:** An object of over 5 MB is uploaded as a hidden draft, which the store copies over the old one in one step.
- **Cost:** A large object takes a copy and a deletion more, and twice its room for that moment. A killed writer leaves its draft.
- **Test:** `tests/archive/test_uploads.py`
