"""`vicinal chaos --devices`: a country whose hubs and nodes fail in turn while its list is edited."""
