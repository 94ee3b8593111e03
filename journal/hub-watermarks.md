# Hubs say when they have finished a window
