"""The child processes that build blocks and learn the model."""
