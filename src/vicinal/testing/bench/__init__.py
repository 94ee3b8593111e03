"""`vicinal bench`: a live outage, with its waits and costs measured and every answer checked."""
