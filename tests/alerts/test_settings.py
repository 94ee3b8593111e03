import pytest

from vicinal.core.errors import InputError
from vicinal.core.quantities.kinds import Kinds
from vicinal.core.settings.rules import DEFAULT_RULES
from vicinal.site.alerts_file import keep, load, load_kept

RULE = '[[rules]]\nname = "loud"\nkind = "noise"\nthreshold = 70\n'


def test_a_site_without_the_file_gets_the_defaults(tmp_path):
    assert load(tmp_path).rules_in_force == DEFAULT_RULES


def test_receivers_alone_keep_the_default_rules(tmp_path):
    (tmp_path / "alerts.toml").write_text('alertmanagers = ["http://127.0.0.1:9093"]')
    assert load(tmp_path).rules_in_force == DEFAULT_RULES


def test_a_file_saved_on_windows_loads(tmp_path):
    (tmp_path / "alerts.toml").write_text(RULE, encoding="utf-8-sig", newline="\r\n")
    [rule] = load(tmp_path).rules
    assert (rule.name, rule.threshold) == ("loud", 70)


@pytest.mark.parametrize(
    ("text", "names"),
    [
        (RULE, "heat extreme-heat smoke dense-smoke loud"),
        (RULE.replace("loud", "heat"), "heat extreme-heat smoke dense-smoke"),
        ("default_rules = false\n" + RULE, "loud"),
        ('default_rules = ["smoke"]\n' + RULE, "smoke loud"),
    ],
)
def test_rules_add_to_the_defaults_and_replace_those_of_their_name(tmp_path, text, names):
    (tmp_path / "alerts.toml").write_text(text)
    rules = load(tmp_path).rules_in_force
    assert [rule.name for rule in rules] == names.split()
    assert sum(rule.kind == "noise" for rule in rules) == 1


def test_a_node_goes_by_its_last_sound_copy(tmp_path):
    (tmp_path / "alerts.toml").write_text('sender = "town"')
    keep(tmp_path, tmp_path / "data")
    (tmp_path / "alerts.toml").write_text("sender = town")
    with pytest.raises(InputError):
        keep(tmp_path, tmp_path / "data")
    assert load_kept(tmp_path, tmp_path / "data").sender == "town"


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
        (RULE.replace("noise", "radon"), "radon"),
        (RULE.replace("loud", "dark"), "built-in"),
        (RULE.replace("loud", "too loud"), "name"),
        ('webhooks = ["example.org/hook"]', "entry 1 of webhooks"),
        ('alertmanagers = ["http://localhost:port"]', "entry 1 of alertmanagers"),
        ('sender = "a, b"', "sender"),
        (RULE + "chance = 40", "chance"),
        ('default_rules = ["Heat"]', "Heat"),
        ('map_url = "map.example"', "map_url"),
        ("format = 2", "format"),
        ("rules = [", "alerts.toml"),
    ],
)
def test_a_mistake_is_named(tmp_path, text, cause):
    (tmp_path / "alerts.toml").write_text(text)
    with pytest.raises(InputError, match=cause):
        load(tmp_path, Kinds())


@pytest.mark.parametrize("field", ["webhooks", "alertmanagers"])
@pytest.mark.parametrize("address", ["ops:hunter2@{}", "hunter2@{}/hook", "{}/hook?room=4&apiKey=hunter2"])
def test_a_secret_goes_to_another_machine_in_the_clear_only_if_the_file_asks(tmp_path, field, address):
    def read(scheme, host, line=""):
        (tmp_path / "alerts.toml").write_text(f'{line}\n{field} = ["{scheme}://{address.format(host)}"]')
        return getattr(load(tmp_path), field)

    with pytest.raises(InputError, match=f"entry 1 of {field}.*https://.*cleartext_password = true") as error:
        read("http", "pager.example")
    assert "hunter2" not in str(error.value)
    assert read("https", "pager.example") and read("http", "pager.example", "cleartext_password = true")
    assert read("http", "localhost") and read("http", "[::1]:9093")
