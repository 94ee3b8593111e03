"""From district results to verdicts, and from recent verdicts to what they mean for each track."""
