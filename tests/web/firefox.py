"""Drives a stock Firefox over WebDriver BiDi. Playwright can drive only its own build."""

import json
import re
import subprocess
from contextlib import asynccontextmanager

import aiohttp

PREFERENCES = {"network.connectivity-service.enabled": False, "network.captive-portal-service.enabled": False}


class Tab:
    def __init__(self, socket):
        self._socket, self._context = socket, None

    async def call(self, method, **params):
        await self._socket.send_json({"id": 1, "method": method, "params": params})
        answer = await self._socket.receive_json(timeout=60)
        assert answer["type"] == "success", answer
        return answer["result"]

    async def start(self):
        await self.call("session.new", capabilities={})
        self._context = (await self.call("browsingContext.create", type="tab"))["context"]

    async def visit(self, url):
        await self.call("browsingContext.navigate", context=self._context, url=url, wait="complete")

    async def evaluate(self, code):
        done = await self.call(
            "script.evaluate", expression=code, target={"context": self._context}, awaitPromise=True
        )
        assert done["type"] == "success", done
        return done["result"].get("value")

    async def shows(self, selector, text):
        """Waits up to 30 s for the text."""
        shown = await self.evaluate(f"""(async () => {{
            const now = () => document.querySelector({json.dumps(selector)})?.textContent ?? "";
            for (let i = 0; i < 600 && !now().includes({json.dumps(text)}); i++)
                await new Promise((go) => setTimeout(go, 50));
            return now();
        }})()""")
        assert text in shown


@asynccontextmanager
async def firefox(program, profile, authority):
    """A tab of a browser that trusts this certificate authority, and makes no exception for any other."""
    profile.mkdir()
    (profile / "user.js").write_text(
        "".join(f"user_pref({json.dumps(k)}, {json.dumps(v)});" for k, v in PREFERENCES.items())
    )
    subprocess.run(
        ["certutil", "-A", "-n", "site", "-t", "C,,", "-i", authority, "-d", f"sql:{profile}"], check=True
    )
    command = [program, "--headless", "--no-remote", "--profile", profile, "--remote-debugging-port", "0"]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True, env={"HOME": str(profile)}) as browser:
        try:
            url = next(found[0] for line in browser.stderr if (found := re.search(r"ws://\S+", line)))
            async with aiohttp.ClientSession() as session, session.ws_connect(f"{url}/session") as socket:
                await (tab := Tab(socket)).start()
                yield tab
        finally:
            browser.terminate()
