# `--accept-loss` before gateways return writes nothing off

- **Found by:** A model tester.
- **How it showed:** Nodes and folder were from before edit 3, and no gateway was heard. The next edit took number 3 again,
  and all reports of the gateway that had the lost one were refused.
- **Cause:** By reading: `admin/write_off.py` goes only by what gateways have named, and gateways compare only numbers.
- **Fix:** **Open,** with no attempt yet. A gateway whose roster is refused could take the nodes' terms, whatever their
  number.
- **Cost:** None.
- **Test:** None yet.
- **Script:** `accept-loss-before-gateways-return.py`.
