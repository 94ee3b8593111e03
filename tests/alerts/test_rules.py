import pytest

from vicinal.alerts.rules import DEFAULT_RULES, load
from vicinal.core.errors import InputError
from vicinal.core.kinds import LEQ, Kinds

RULE = '[[rules]]\nname = "loud"\nkind = "noise"\nthreshold = 70\n'


def test_a_site_without_the_file_gets_the_defaults(tmp_path):
    assert load(tmp_path).rules == DEFAULT_RULES


def test_receivers_alone_keep_the_default_rules(tmp_path):
    (tmp_path / "alerts.toml").write_text('alertmanagers = ["http://127.0.0.1:9093"]')
    assert load(tmp_path).rules == DEFAULT_RULES


def test_a_file_saved_on_windows_loads_and_noise_is_judged_by_leq(tmp_path):
    (tmp_path / "alerts.toml").write_text(RULE, encoding="utf-8-sig", newline="\r\n")
    [rule] = load(tmp_path).rules
    assert (rule.name, rule.threshold, rule.channel) == ("loud", 70, LEQ)


@pytest.mark.parametrize(
    ("text", "cause"),
    [
        (RULE + RULE, "two rules are named loud"),
        (RULE + "treshold = 3", "treshold"),
        (RULE + "average_s = 0", "average_s"),
        (RULE + "duration_s = 100000", "duration_s"),
        (RULE + "confidence = 95", "confidence"),
        (RULE.replace("70", "nan"), "threshold"),
        (RULE.replace("70", "700"), "no reading can cross"),
        (RULE.replace("noise", "ozone"), "ozone"),
        (RULE.replace("loud", "dark"), "built-in"),
        (RULE.replace("loud", "too loud"), "name"),
        ('webhooks = ["example.org/hook"]', "entry 1 of webhooks"),
        ('alertmanagers = ["http://localhost:port"]', "Port"),
        ('sender = "a, b"', "sender"),
        ("format = 2", "format"),
        ("rules = [", "alerts.toml"),
    ],
)
def test_a_mistake_is_named(tmp_path, text, cause):
    (tmp_path / "alerts.toml").write_text(text)
    with pytest.raises(InputError, match=cause):
        load(tmp_path, Kinds())
