"""From modelled errors to published bounds, or to unknown."""
