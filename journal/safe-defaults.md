# Safe by default, and a failure exits 1

## The problem

A review by models found seven places where the default took input with no credential, sent or shared a secret, or
reported a revocation as done when it was not. The choices below were argued, not raced.

| Question | Chosen | Rejected |
|---|---|---|
| A datagram's credential | 16 bytes of HMAC-SHA256 after the unchanged array. A replay is a repeat, so it needs no nonce | A token inside it can be read off the air. DTLS is beyond most radio bridges |
| An old gateway that listens everywhere | It refuses to start, and names the lines | Falling back to loopback would drop its senders' readings in silence |
| Each gateway's token | A file that `bundle` makes up | Deriving it from the gateway's own token would change every device at each rotation |
| A shared secret | `bundle` refuses it if it works off loopback | A refusal at the gateway would stop bundles that are already installed |
| Whose choice an open setting is | `init`'s, if the first plan's nodes were all on loopback | See below |
| Whether a node has a revocation | A count and digest of its endings, against the folder's | Revisions do not order lists that were edited in two copies |

**`init` still writes its two lines.** The first plan was to leave `reader_tls` and `public_reads` out on loopback. But
a script that secures a trial by replacing `public_reads = true` would then change nothing, and leave it open. It would
also do nothing for sites that exist. The first plan's hosts tell old and new sites alike, with no new format.

**A wiped node and a revoked peer.** Nothing on its disk can tell it, so only a renewed bundle helps. Making that a problem
after every rotation was the first design. But replacing a lost machine rotates its certificate, and the site would stay
unhealthy after the manual's steps. So `revoke` marks what it ends: that is a problem, and the rest a warning.

**What exits 1.** `add`, and `rotate` with an overlap, end nothing now, and are used before any node runs. They exit 0,
and `status` names a node that lacks the overlap's end. The node whose own certificate changes need not answer.

## What is left open

- A folder whose endings are fewer than a node's, and include one that the node lacks, is not noticed by `status`. That takes
  two copies of the folder. The command that made the change has still exited 1.
- Browsers do not check revoked certificates.
- On loopback, any local process can send datagrams unless they are keyed or turned off.

## Tests that pinned a dropped rule

| Test | Replaced by |
|---|---|
| `test_inputs.py::test_a_new_site_listens_on_loopback_and_an_open_port_is_told_until_it_is_chosen` | `..._and_an_open_port_must_be_chosen`: a refusal to start, in place of a notice |
| `test_inputs.py::test_a_datagram_from_a_sender_without_a_credential_does_not_count`, an expected failure on loopback with no settings | The same name, with a key and four forgeries. Loopback with no key stays open by design, and the test above covers other addresses |
| `test_revocation.py::test_two_nodes_that_missed_a_revocation_do_not_admit_its_holder`, an expected failure | `..._admit_its_holder_until_the_command_succeeds`: exit 1, the limit, `status`, and the repair |
| The other tests of `test_revocation.py`, and `test_credentials.py::test_commands_reach_a_node_that_runs_from_the_same_folder` | They expect exit 1 from `revoke`, as a node is down |
| `test_rejoin.py::test_a_revoked_node_stays_out_and_both_sides_say_why` | It also asserts the problem of the old bundles, and renews them |

The new ones are in `tests/site/test_exposure.py`.
