# NumPy twice warned of an invalid value in a product of counts

- **Found by:** A model, in [one accuracy campaign](../history-check.md) at `0f25749`.
- **How it showed:** Only as the two warnings. All 330 runs held.
- **Attempt:** It did not come again in 330 runs of today's code, 33 of 4dece0a, or over 1,000 stories. Nor did it in 6,700 small products after the stack was filled with signalling NaNs, on a processor with no AVX-512.
- **Cause:** Not shown. The history's counts are 16-bit integers, so their products cannot be invalid. OpenBLAS has raised that flag beside a right result before (NumPy's issues 13173 and 24067), which is the likely cause.
- **State:** Not changed. An estimate that is not finite is published as unknown.
