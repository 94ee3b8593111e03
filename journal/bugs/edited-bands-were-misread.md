# An edited `bands.csv` was misread in silence

- **Found by:** a model tester, on 2aa65bc0.
- **How it showed:** An index in `ug/m3` was missing from the page. One spelled both `DAQI` and `Daqi` was split, so 121 µg/m³ was called Low.
- **Cause:** Rows were keyed by the very text of their kind, unit and index.
- **Fix:** Kinds and units are read as in other tables, and bands are converted. An unknown kind, a unit that does not fit, or a second spelling of an index is refused by its row.
- **Test:** `tests/opendata/test_bands.py`
