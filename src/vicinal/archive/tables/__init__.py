"""The files of one span, as bytes. `docs/archive.md` describes them for readers."""
