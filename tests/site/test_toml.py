"""Settings files as people save them."""

import pytest

from vicinal.core.errors import InputError
from vicinal.site import alerts_file


@pytest.mark.parametrize(
    "line, encoding, remedy",
    [
        ('advice = "à l\'ombre"', "cp1252", "save it again with the encoding UTF-8"),
        ('daily = "lowest"', "utf-16", "save it again with the encoding UTF-8"),
        ("daily = \u201clowest\u201d", "utf-8-sig", "line 2.*plain quotes"),
        ("districts = [\u201ePort\u201c]", "utf-8", "line 2.*plain quotes"),
        ("daily = lowest", "utf-8", "line 2.*text in quotes"),
        ("hours = 20:00-08:00", "utf-8", "line 2.*text in quotes"),
        ("threshold = 40,5", "utf-8", "line 2.*decimal point"),
        ("below = True", "utf-8", r"line 2, column 9\)$"),
        ('advice = "a = b', "utf-8", r"line 2, column 16\)$"),
    ],
)
def test_a_file_that_is_no_toml_gets_the_remedy_but_is_not_quoted(tmp_path, line, encoding, remedy):
    (tmp_path / "alerts.toml").write_bytes(f"[[rules]]\r\n{line}\r\n".encode(encoding))
    with pytest.raises(InputError, match=remedy) as caught:
        alerts_file.load(tmp_path)
    assert line not in str(caught.value)
