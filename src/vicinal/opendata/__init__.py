"""Open data: a site's hours as static files, with a small public page."""
