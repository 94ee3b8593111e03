# Sensors whose ids differ only in case were mixed

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** On a shared topic, `kA7` read 20 and was exact at 160.
- **Cause:** Any id was matched in either case, so a gateway took another's sensor for its own.
- **Fix:** Only EUIs and MAC addresses are.
- **Test:** `tests/gateway/test_payloads.py::test_only_an_eui_matches_in_another_case`.
- **Script:** `ids-that-differ-in-case-are-mixed.py`
