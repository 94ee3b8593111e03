"""`vicinal report`: a period's figures for every sensor, place and district, as CSV files and a page."""
