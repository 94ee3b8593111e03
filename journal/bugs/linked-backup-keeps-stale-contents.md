# `backup --link-to` linked a file with other contents

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** After all replicas had been restored, a sensor that was exact v2 was unknown v1 in the next backup.
- **Cause:** It compared only serials, which a restore lets the site use twice.
- **Fix:** It also compares the checksum of every row.
- **Test:** `test_a_backup_links_no_file_that_has_the_same_serials_but_other_contents`.
- **Script:** `linked-backup-keeps-stale-contents.py`
