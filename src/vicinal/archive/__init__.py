"""History in a folder or an S3 store: its files, who writes and checks them, and SQL on them."""
