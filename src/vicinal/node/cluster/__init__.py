"""What a node knows of the site's plans and credentials."""
