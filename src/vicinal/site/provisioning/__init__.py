"""Writes a site's folder: a new site, the files of new nodes and gateways, and bundles."""
