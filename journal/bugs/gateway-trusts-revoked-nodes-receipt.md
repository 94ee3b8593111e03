# A gateway believed a revoked node's receipts

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** A stand-in with the revoked key answered `stored`, and 10 of 10 windows were never delivered, even
  with the gateway's bundle renewed.
- **Cause:** Gateways trusted every certificate that the site had ever signed.
- **Fix:** The authority signs the serial numbers of revoked certificates. They go in gateways' bundles and in receipts,
  and a gateway keeps their union. It is no allow-list, which would shut out a replaced node. The pole's install gains
  `cryptography`, which is loaded only to check a new list. Gateways of earlier releases cannot use it, and certificates
  that those releases revoked are in no list.
- **Tried and failed:** On paper: an unsigned list would let one stolen node shut a gateway out of all the others.
- **Test:** `tests/gateway/test_trust.py`.
- **Script:** `gateway-trusts-revoked-nodes-receipt.py`
