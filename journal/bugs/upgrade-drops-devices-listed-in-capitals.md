# Devices listed in capitals were no longer heard from The Things Stack

- **Found by:** A model tester, on unreleased 0.3.0.
- **How it showed:** A site that worked on 0.2.0 lost every reading.
- **Cause:** Only EUIs matched in either case, and that network writes all ids in lower case.
- **Fix:** Its ids match in either case too. It cannot have two that differ only so.
- **Test:** `tests/gateway/test_payloads.py::test_the_things_stack_writes_every_id_in_lower_case`.
- **Script:** `upgrade-drops-devices-listed-in-capitals.py`
