"""What tests a whole site: the bench, `vicinal chaos`, and the readers that both use."""
