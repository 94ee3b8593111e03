"""The desk's pages and forms. They need no script."""

import asyncio
import hashlib
import math
import uuid
from functools import partial
from importlib import resources
from typing import Any, NamedTuple
from urllib.parse import quote

import jinja2
import msgspec
from aiohttp import web

from vicinal.core.errors import InputError, VicinalError
from vicinal.desk.desk import AnyRequest, Conflict, Desk
from vicinal.desk.requests import Acknowledge, Amend, EditSensors, Mute
from vicinal.desk.sign_on import User
from vicinal.logbook.entries import Rows
from vicinal.schema.errors import refusal_of
from vicinal.schema.text import time_s

LINES = 50
KEY = "idempotency_key"
_TEMPLATES = jinja2.Environment(
    loader=jinja2.PackageLoader("vicinal.desk"), autoescape=True, undefined=jinja2.StrictUndefined
)


class Field(NamedTuple):
    name: str
    label: str
    type: str = "text"
    choices: tuple[str, ...] = ()
    required: bool = False


class Form(NamedTuple):
    title: str
    help: str
    sort: type[AnyRequest]
    fields: tuple[Field, ...]


_SENSOR, _REASON = Field("sensor_id", "Sensor", required=True), Field("reason", "Reason", required=True)
FORMS = {
    "device": Form(
        "Add, move or retire a device",
        "What you leave empty stays as it is.",
        EditSensors,
        (
            _SENSOR,
            Field("action", "Action", choices=("change", "add", "retire")),
            Field("kind", "Kind"),
            Field("lat", "Latitude"),
            Field("lon", "Longitude"),
            Field("district_id", "District"),
            Field("gateway_id", "Gateway"),
            _REASON,
        ),
    ),
    "mute": Form(
        "Mute a sensor",
        "It is kept out of alerts and estimates. Its readings are still published.",
        Mute,
        (
            _SENSOR,
            Field("action", "Action", choices=("add", "remove")),
            Field("hours", "Hours", "number"),
            _REASON,
        ),
    ),
    "acknowledge": Form(
        "Acknowledge an alert",
        "This puts your name to it, and suppresses nothing.",
        Acknowledge,
        (Field("alert_id", "Alert", required=True), Field("reason", "Note")),
    ),
    "amend": Form(
        "Void or rescale past hours",
        "This changes the validated data. Results as read stay as they are.",
        Amend,
        (
            _SENSOR,
            Field("action", "Action", choices=("void", "rescale")),
            Field("kind", "Kind"),
            Field("from", "From (UTC)", "datetime-local", required=True),
            Field("to", "To (UTC, not included)", "datetime-local", required=True),
            Field("gain", "Gain", "number"),
            Field("offset", "Offset", "number"),
            _REASON,
        ),
    ),
    "undo": Form(
        "Undo an amendment",
        "Both stay in the log.",
        Amend,
        (Field("key", "Its key", required=True), Field("action", "Action", choices=("undo",)), _REASON),
    ),
}


def _page(template: str, status: int = 200, user: User | None = None, **values: Any) -> web.Response:
    text = _TEMPLATES.get_template(template).render(user=user, forms=FORMS, **values)
    return web.Response(text=text, status=status, content_type="text/html")


def refusal(detail: str, status: int) -> web.Response:
    return _page("refusal.html", status, detail=detail, signed_off=status == 401)


async def _home(desk: Desk, user: User, request: web.Request) -> web.Response:
    sensor = request.query.get("sensor_id", "")
    before_s = time_s(request.query["to"], "to") if "to" in request.query else math.inf
    lines = await asyncio.to_thread(desk.log, LINES, before_s, sensor)
    older = request.rel_url.update_query(to=repr(lines[-1].time.timestamp())) if len(lines) >= LINES else None
    return _page("log.html", user=user, lines=lines, older=older, sensor=sensor)


async def _alerts(desk: Desk, user: User, _: web.Request) -> web.Response:
    return _page("alerts.html", user=user, alerts=await asyncio.to_thread(desk.open_alerts))


async def _entry(desk: Desk, user: User, request: web.Request) -> web.Response:
    line = await asyncio.to_thread(desk.line, request.match_info["key"])
    typed = None
    if line.state == "refused" and isinstance(line.request, Rows) and len(rows := line.request.rows) == 1:
        typed = {**rows[0].cells, "action": rows[0].action, "reason": line.reason}
    return _page("entry.html", user=user, line=line, typed=typed)


async def _blank(form: Form, _: Desk, user: User, request: web.Request) -> web.Response:
    """The key is part of the form's address, so that sending it again is a repeat, also after Back."""
    if KEY not in request.query:
        keyed = request.rel_url.update_query({KEY: str(uuid.uuid4())})
        return web.Response(status=303, headers={"Location": str(keyed)})
    return _page("form.html", user=user, form=form, values=request.query, key=request.query[KEY], problem="")


async def _filled(form: Form, desk: Desk, user: User, request: web.Request) -> web.Response:
    try:
        sent = await request.post()
    except (ValueError, LookupError) as error:
        raise InputError(f"the form cannot be read: {error}") from None
    values = {name: value.strip() for name, value in sent.items() if isinstance(value, str)}
    key = values.get(KEY, "")
    try:
        used = await asyncio.to_thread(_submit, desk, user, key, form, values)
    except VicinalError as error:
        status, _ = refusal_of(error)
        return _page("form.html", status, user, form=form, values=values, key=key, problem=str(error))
    return web.Response(status=303, headers={"Location": f"/log/{quote(used, safe='')}"})


def _submit(desk: Desk, user: User, key: str, form: Form, values: dict[str, str]) -> str:
    """Returns the entry's key. A form that is sent again with other values is another request."""
    if typed := values.get("district_id"):
        values = values | {"district_id": _district_id(desk, typed)}
    asked = _request_of(form, values)
    try:
        desk.submit(user, key, asked)
    except Conflict:
        key += "-" + hashlib.sha256(msgspec.json.encode([user.subject, asked])).hexdigest()[:12]
        desk.submit(user, key, asked)
    return key


def _district_id(desk: Desk, typed: str) -> str:
    """From an id or a name. The form makes no new district, as a typing mistake would become a public one."""
    site = desk.client.get("/v1/cells")
    ids = {each for cell in site["cells"] if cell.get("end_window") is None for each in cell["districts"]}
    if typed in ids:
        return typed
    names = site.get("district_names", {})
    found = [each for each in ids if typed.casefold() in (each.casefold(), names.get(each, "").casefold())]
    if len(found) != 1:
        raise InputError(
            f"{'several districts are' if found else 'no district is'} called {typed!r}; "
            "give a district's id, or ask the operator to add a new one"
        )
    return str(found[0])


def _value_of(field: Field, text: str) -> str | float:
    if field.type == "datetime-local":
        return f"{text}Z"
    try:
        return float(text) if field.type == "number" else text
    except ValueError:
        raise InputError(f"{field.label} must be a number, such as 0.8") from None


def _request_of(form: Form, values: dict[str, str]) -> AnyRequest:
    given: dict[str, Any] = {}
    for field in form.fields:
        if value := values.get(field.name):
            given[field.name] = _value_of(field, value)
    if form.sort is Mute and given.get("action") != "remove" and "hours" not in given:
        raise InputError("a mute needs an end; fill in Hours")
    if "from" in given and "to" in given and time_s(given["from"], "From") >= time_s(given["to"], "To"):
        raise InputError("To must be later than From")
    if form.sort is EditSensors:
        given = {"reason": given.pop("reason", ""), "sensors": [given]}
    try:
        return msgspec.convert(given, form.sort, strict=False)
    except msgspec.ValidationError as error:
        raise InputError(str(error)) from None


async def _style(*_: object) -> web.Response:
    return web.Response(
        text=(resources.files(__package__) / "templates/desk.css").read_text(), content_type="text/css"
    )


ROUTES: list[tuple[str, str, Any]] = [
    ("GET", "/", _home),
    ("GET", "/alerts", _alerts),
    ("GET", "/log/{key:.+}", _entry),
    ("GET", "/desk.css", _style),
    *(("GET", f"/{name}", partial(_blank, form)) for name, form in FORMS.items()),
    *(("POST", f"/{name}", partial(_filled, form)) for name, form in FORMS.items()),
]
