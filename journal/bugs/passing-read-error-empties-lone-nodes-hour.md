# A passing read error emptied a lone node's hour

- **Found by:** A model tester.
- **How it showed:** After a second of read errors, an hour's history answered 200 with no rows.
- **Cause:** SQLite reports a failed read as damage, and the file was remade while nothing could be read.
- **Fix:** An unreadable file is waited for. It is remade only if both peers are whole, or one sector has stayed bad for ten
  minutes.
- **Cost:** That file's reads get 503 meanwhile.
- **Test:** `tests/storage/test_store_faults.py`, on one node and on three.
- **Script:** `passing-read-error-empties-lone-nodes-hour.py`.
