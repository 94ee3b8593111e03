"""The HTTP server: admission, routing and streaming."""
