# A warning of `status` named no node

- **Found by:** A model tester.
- **How it showed:** "This node would trust an old certificate of n3; renew its bundle" meant n1 and n2, and read as n3.
- **Cause:** `status` merged the nodes' warnings, and dropped their names.
- **Fix:** A warning names its nodes, unless all give it.
- **Cost:** None.
- **Test:** `tests/client/test_survey.py::test_a_warning_names_its_nodes_unless_all_give_it`.
