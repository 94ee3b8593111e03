"""The desk, at which staff sign on and write, and the clerk, which turns what they ask for into edits."""
