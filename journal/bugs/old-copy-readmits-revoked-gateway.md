# An old copy of the site folder readmitted a revoked gateway

- **Found by:** A model tester, on 0.3.0.
- **How it showed:** A `mute` in the copy gave a new token to a gateway that had been added and revoked since. Bundles
  from the copy had tokens that a rotation had ended.
- **Cause:** Every gateway that lacked a file was enrolled, and `bundle` checked the holder's name but not its token.
- **Fix:** A revoked gateway gets its file but no credential. `bundle` refuses a token that is not the present one.
- **Test:** `test_an_old_copy_enrols_no_revoked_gateway`, `test_an_old_copy_bundles_no_replaced_token`
- **Script:** `old-copy-readmits-revoked-gateway.py`, which ends inconclusive at the refusal that it allows
