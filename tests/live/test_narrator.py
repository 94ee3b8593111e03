"""What the country's demo says of alerts."""

from types import SimpleNamespace

from vicinal.live.country_demo import _Narrator


def test_a_correction_has_no_state_and_is_told_once():
    correction = {"type": "correction", "id": "c1", "summary": "It was over."}
    client = SimpleNamespace(
        outages=lambda: {"open": [], "past": []}, alerts=lambda rule: {"open": [], "past": [correction]}
    )
    narrator = _Narrator(client, SimpleNamespace(country=lambda: None), None, (said := []).append)
    for _ in range(2):
        narrator._show_news()
    assert said == ["\n>>> CORRECTION: It was over.\n"]
