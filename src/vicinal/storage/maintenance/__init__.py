"""Work on a whole data folder: backup, restore, upgrade and retraction."""
