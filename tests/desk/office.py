"""A site with a desk, its store and a provider of tokens."""

import asyncio
import http.server
import json
import threading
import time
import urllib.error
import urllib.request
import uuid
from contextlib import contextmanager

import jwt
from aiohttp import web
from cryptography.hazmat.primitives.asymmetric import ec

from tests.node.changing import rows_of
from vicinal.client import Client
from vicinal.desk.desk import Desk
from vicinal.desk.enrolment import bundle_desk
from vicinal.desk.server import application
from vicinal.desk.sign_on import User
from vicinal.logbook.book import Logbook
from vicinal.logbook.keys import DeskKey
from vicinal.logbook.settings import read_desk_settings
from vicinal.site.site import Site

AUDIENCE = "vicinal"
ANA, FIELD = User("ana@city.example", "ana", ("chiefs",)), User("bo@city.example", "bo", ("field",))


def write_desk_settings(site, store, issuer="https://login.invalid", district="d0"):
    (site / "desk.toml").write_text(
        f'store = "{store}"\ndurable = true\nissuer = "{issuer}"\naudience = "{AUDIENCE}"\n'
        '[groups.chiefs]\nmay = ["devices", "mute", "acknowledge", "amend"]\n'
        f'[groups.field]\nmay = ["devices", "mute", "acknowledge", "amend"]\ndistricts = ["{district}"]\n'
        "[groups.auditors]\n"
    )


def plain_rows(city):
    """As `rows_of`, with numbers that JSON takes."""
    return {name: [*row[:2], *(each.item() for each in row[2:])] for name, row in rows_of(city).items()}


def new_bundle(site, root, name="main"):
    bundle_desk(Site.open(site), name, out := root / f"desk-{uuid.uuid4().hex}")
    return out


def open_desk(bundle, client=None, **options):
    settings = read_desk_settings(bundle)
    book = Logbook.open(bundle, settings)
    desk = Desk(settings, book, DeskKey.load(bundle), client or Client.for_site(bundle), **options)
    desk.start()
    return desk


class Killed(BaseException):
    """Stands for the process's death, which no handler sees."""


@contextmanager
def killed_at(store, step):
    """Step 2n is just before the store's write number n, and step 2n + 1 just after. Yields any death."""
    steps, deaths = iter(range(1 << 30)), []

    def mortal(write):
        def written(*arguments):
            if next(steps) == step:
                raise Killed
            write(*arguments)
            if next(steps) == step:
                raise Killed

        return written

    store.put, store.delete = mortal(store.put), mortal(store.delete)
    try:
        yield deaths
    except Killed:
        deaths.append(step)
    finally:
        del store.put, store.delete


class Provider:
    """Serves the keys of an OpenID Connect provider, and signs whatever it is asked to."""

    def __init__(self):
        self.key = ec.generate_private_key(ec.SECP256R1())
        public = jwt.algorithms.ECAlgorithm.to_jwk(self.key.public_key(), as_dict=True)
        provider = self

        class Handler(http.server.BaseHTTPRequestHandler):
            def do_GET(self):
                self.send_response(200)
                self.end_headers()
                keys = {"keys": [public | {"kid": "one", "use": "sig"}]}
                self.wfile.write(json.dumps(keys | {"jwks_uri": f"{provider.url}/keys"}).encode())

            def log_message(self, *_):
                pass

        self.server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler)
        self.url = f"http://127.0.0.1:{self.server.server_port}"
        threading.Thread(target=self.server.serve_forever, args=[0.01], daemon=True).start()

    def close(self):
        self.server.shutdown()
        self.server.server_close()

    def token(self, user=ANA, key=None, algorithm="ES256", **claims):
        usual = {"iss": self.url, "aud": AUDIENCE, "exp": time.time() + 600, "sub": user.subject}
        stated = usual | {"email": user.name, "groups": user.groups} | claims
        stated = {name: value for name, value in stated.items() if value is not None}
        signing = None if algorithm == "none" else jwt.Key.load(key or self.key, algorithm)
        return jwt.encode(stated, signing, algorithm, {"kid": "one"})


@contextmanager
def serving(desk, jobs=None):
    """Yields the desk's URL."""
    loop, runner = asyncio.new_event_loop(), web.AppRunner(application(desk, jobs))
    (thread := threading.Thread(target=loop.run_forever, daemon=True)).start()

    async def start():
        await runner.setup()
        await web.TCPSite(runner, "127.0.0.1", 0).start()

    asyncio.run_coroutine_threadsafe(start(), loop).result()
    try:
        yield f"http://127.0.0.1:{runner.addresses[0][1]}"
    finally:
        asyncio.run_coroutine_threadsafe(runner.cleanup(), loop).result()
        loop.call_soon_threadsafe(loop.stop)
        thread.join()
        loop.close()


def call(url, token, method="GET", body=None, key=None, headers=()):
    """The status, and the JSON or the text."""
    sent = {"Authorization": f"Bearer {token}"} if token else {}
    if body is not None:
        sent["Idempotency-Key"] = uuid.uuid4().hex if key is None else key
    data = body if body is None or isinstance(body, bytes) else json.dumps(body).encode()
    request = urllib.request.Request(url, data, sent | dict(headers), method=method)
    try:
        answer = urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=60)
    except urllib.error.HTTPError as refusal:
        answer = refusal
    with answer:
        text = answer.read().decode()
        return answer.status, json.loads(text) if "json" in answer.headers["Content-Type"] else text
