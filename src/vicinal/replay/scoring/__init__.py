"""The parts of `scorer`: reading results, the truth, and what a run found."""
