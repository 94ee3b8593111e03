import shutil

import pytest
from playwright.sync_api import expect, sync_playwright

from tests.web.halves import halves
from tests.web.town import Clock

FLAGS = [
    "--disable-gpu",
    "--disable-quic",
    "--no-first-run",
    "--disable-background-networking",
    "--disable-component-update",
    "--disable-sync",
]
PATIENCE_MS = 30_000


@pytest.fixture
def clock(monkeypatch):
    return Clock(monkeypatch)


@pytest.fixture
def town(tmp_path, clock):
    with halves(tmp_path, clock) as started:
        yield started


# Not for the session: while Playwright runs, this thread cannot start another event loop.
@pytest.fixture(scope="module")
def browser():
    names = ("chromium", "chromium-browser", "google-chrome")
    path = next(filter(None, map(shutil.which, names)), None) or pytest.skip("needs Chromium on PATH")
    expect.set_options(timeout=PATIENCE_MS)
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(executable_path=path, args=FLAGS)


@pytest.fixture
def page(browser):
    """Fails the test if a script throws, breaks the policy, or asks anything of another machine."""
    context = browser.new_context(viewport={"width": 1300, "height": 900}, ignore_https_errors=True)
    page, faults = context.new_page(), []

    def logged(message):
        if "Content Security Policy" in message.text or "TypeError: Cannot" in message.text:
            faults.append(message.text)

    page.on("pageerror", lambda error: faults.append(error.stack))
    page.on("console", logged)
    page.on("request", lambda request: "//127.0.0.1:" in request.url or faults.append(request.url))
    yield page
    page.unroute_all(behavior="ignoreErrors")  # A handler may be in the midst of a request.
    context.close()
    assert not faults
