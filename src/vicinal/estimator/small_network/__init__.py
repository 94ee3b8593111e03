"""A learned vector autoregression and its Kalman filter, for networks of a few dozen sensors."""
