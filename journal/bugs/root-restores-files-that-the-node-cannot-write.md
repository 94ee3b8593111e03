# A `restore` by root left files that the node could not write

- **Found by:** A model tester.
- **How it showed:** By reading: the manual's steps run as root, and the systemd unit has `User=vicinal`.
- **Cause:** The files belonged to whoever ran the command.
- **Fix:** Root gives them to the owner of the folder that they are put in.
- **Cost:** None.
- **Test:** `tests/storage/test_backed_up_site.py::test_what_root_restores_belongs_to_the_owner_of_the_nodes_folder`.
