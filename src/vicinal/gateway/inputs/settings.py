"""`inputs.toml`: where gateways listen for readings, and how they read JSON. docs/connect.md describes it."""

import re
from contextlib import suppress
from pathlib import Path
from typing import Annotated, Any, Literal, NamedTuple, TypeVar
from urllib.parse import unquote, urlsplit

import msgspec

from vicinal.core.dates.zones import zone_of
from vicinal.core.errors import InputError
from vicinal.core.quantities.kinds import DEFAULT_KINDS, Kinds, KindSpec
from vicinal.core.quantities.units import SAME, Conversion, conversion_of
from vicinal.gateway.inputs.makes import spell_out
from vicinal.site import paths
from vicinal.site.input_secrets import (
    FILE_KEYS,
    GATEWAY,
    SOURCES_MAX,
    Section,
    own_path,
    read_table,
    sections_of,
)
from vicinal.site.settings import is_loopback

SECRET_CHARACTERS_MIN = 16
ALIASES = {"pm2_5": "pm25", "pm2.5": "pm25", "o3": "ozone"}
"""The default names of fields, besides those of the kinds themselves."""
_FOLDED = "\0"
"""Begins the entry of a stored `ignore` that has the settings which level 3 lacks. No path begins so."""
Port = Annotated[int, msgspec.Meta(gt=0, lt=65536)]


class _Table(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    pass


class Field(_Table, frozen=True, omit_defaults=True):
    """Says what a message's field means. Its number times `scale`, plus `offset`, is in `unit`.

    With any of those three, nothing that a message says of units is heeded.
    """

    kind: str = ""
    """Without it, the field has one of the default names, and the other default names stay in use."""
    scale: float | None = None
    offset: float | None = None
    unit: str | None = None
    """By default, the kind's."""
    missing: tuple[float, ...] | None = None
    """The numbers by which the device says that it has no reading."""

    def conversion(self, kind: KindSpec) -> Conversion | None:
        """To the kind's unit, or None if it declares none. Raises `InputError`."""
        if self.scale is None and self.offset is None and self.unit is None:
            return None
        scale, offset = conversion_of(kind, self.unit or "")
        return Conversion(
            scale * (1.0 if self.scale is None else self.scale), scale * (self.offset or 0) + offset
        )


class TimeSettings(_Table, frozen=True, kw_only=True):
    """What the times in an input's messages mean."""

    stamped_by: Literal["sensor", "gateway"] | None = None
    """Whose clock makes them. Without it, a time that a wrong gateway clock may have made is withheld."""
    delay_s: Annotated[float, msgspec.Meta(ge=0)] = 0.0
    """How long messages may take to come. A sensor that is steadily later has a wrong clock."""


class PayloadSettings(TimeSettings, frozen=True):
    """Paths are keys joined by dots. Those that are not given come from the format's preset."""

    format: Literal["senml", "json", "chirpstack", "tts"] = "senml"
    id: str | None = None
    time: str | None = None
    values: str | None = None
    fields: dict[str, str | Field] | None = None
    history: str | None = None
    history_time: str | None = None
    ignore: tuple[str, ...] = ()
    """The paths of fields that only look like a reading, or like its time or unit."""
    deduplicate: bool = True
    """Whether a LoRaWAN frame that returns under a new time counts once."""
    shared: bool | None = None
    """Whether other gateways' sensors come too. By default, if the file gives all one MQTT wildcard."""

    undated: Literal["check", "live", "withhold"] = "check"
    """Whether a message with no time is dated by its arrival. `check` does so unless it may have waited, as
    far as the gateway can see. `live` says that no bridge lies on its way, and `withhold` that one may."""
    shared_secret: bool = False
    """Whether all gateways' bundles may have the same token or password."""
    time_zone: str | msgspec.UnsetType = msgspec.UNSET
    """The IANA zone of times that give none."""

    def __post_init__(self) -> None:
        if self.time_zone is not msgspec.UNSET:
            zone_of(self.time_zone, "time_zone")
        paths = self.id, self.values, self.history, self.history_time
        if self.format == "senml" and (self.names_fields or any(path is not None for path in paths)):
            raise InputError('SenML takes no mapping; for other JSON, set format = "json"')

    @property
    def names_fields(self) -> bool:
        """Whether `fields` takes the place of the default names."""
        return any(isinstance(each, str) or each.kind for each in (self.fields or {}).values())

    def fields_of(self, kinds: Kinds) -> dict[str, Field]:
        """All that it reads, by path, each with its kind. Raises `InputError` for a wrong kind or unit."""
        usual = ALIASES | {each.name: each.name for each in kinds if not each.derived}
        found = {} if self.names_fields else {path: Field(kind) for path, kind in usual.items()}
        for path, each in (self.fields or {}).items():
            field = Field(each) if isinstance(each, str) else each
            if not (kind := field.kind or usual.get(path)):
                raise InputError(f"in inputs.toml, the field {path!r} needs a `kind`")
            found[path] = msgspec.structs.replace(field, kind=kind)
            field.conversion(kinds.named(kind))
        return found


class MqttSettings(PayloadSettings, frozen=True):
    url: str = ""
    username: str | None = None
    password: str | None = None
    password_file: str | None = None
    cleartext_password: bool = False
    """Whether the password may go to another machine without TLS."""
    ca_file: str | None = None
    cert_file: str | None = None
    key_file: str | None = None


class MqttSource(MqttSettings, frozen=True):
    gateways: tuple[str, ...] = ()
    """The gateways that take readings from it. By default, all."""


class PostSettings(PayloadSettings, frozen=True):
    token: str = ""
    token_file: str | None = None

    def __post_init__(self) -> None:
        super().__post_init__()
        if bool(self.token_file) == (len(self.token) >= SECRET_CHARACTERS_MIN):
            raise InputError("HTTP takes either a token of 16 characters or more, or a token_file")


class HttpSource(PostSettings, frozen=True):
    """An HTTP source with a path of its own, at the address of `[http]`."""

    gateways: tuple[str, ...] = ()


class HttpSettings(PostSettings, frozen=True):
    host: str = "127.0.0.1"
    port: Port | None = None
    """By default, the number of the gateway's UDP port."""
    cert_file: str | None = None
    key_file: str | None = None

    def __post_init__(self) -> None:
        super().__post_init__()
        if not (self.cert_file or is_loopback(self.host)):
            raise InputError(
                f"[http] needs a cert_file on {self.host}, or its token would travel in the clear"
            )


class UdpSettings(TimeSettings, frozen=True):
    host: str | None = None
    enabled: bool = True
    key_file: str | None = None
    """With it, only datagrams that are signed with that key count."""
    unauthenticated: bool = False
    """Whether other machines may send datagrams without a key."""
    shared_secret: bool = False

    def listen_host(self, default: str) -> str:
        host = self.host or default
        if not (is_loopback(host) or self.key_file or self.unauthenticated):
            raise InputError(
                f"anyone who can reach {host} could send this gateway readings; in inputs.toml under [udp], "
                f'give key_file = "inputs/{GATEWAY}.key" and sign the datagrams, or unauthenticated = true, '
                'or host = "127.0.0.1", or enabled = false'
            )
        return host


Settings = TypeVar("Settings", bound=PayloadSettings)


class Inputs(_Table, frozen=True):
    udp: UdpSettings = UdpSettings()
    mqtt: MqttSettings | None = None
    http: HttpSettings | None = None
    sources: dict[str, Any] = {}
    """Each `MqttSource` and `HttpSource`, by name."""

    def of(self, gateway: str) -> "Inputs":
        """A copy with only this gateway's sources, and the paths of its own files."""
        udp, mqtt, http = (_with_own_paths(each, gateway) for each in (self.udp, self.mqtt, self.http))
        own = {name: each for name, each in self.sources.items() if gateway in (each.gateways or [gateway])}
        if len(own) > SOURCES_MAX:
            raise InputError(f"gateway {gateway!r} has {len(own)} sources, and the most is {SOURCES_MAX}")
        return Inputs(udp, mqtt, http, {name: _with_own_paths(each, gateway) for name, each in own.items()})

    def all_of(self, protocol: type[Settings]) -> dict[str, Settings]:
        """By the source's name, which is empty for `[mqtt]` and `[http]`."""
        inputs = [("", self.mqtt), ("", self.http), *self.sources.items()]
        return {name: each for name, each in inputs if isinstance(each, protocol)}


def _with_own_paths(settings: Any, gateway: str) -> Any:
    own = {key: own_path(path, gateway) for key in FILE_KEYS if (path := getattr(settings, key, None))}
    return settings and msgspec.structs.replace(settings, **own)


def read_secret(path: str, characters_min: int = SECRET_CHARACTERS_MIN) -> str:
    try:
        secret = Path(path).read_text(encoding="utf-8-sig").strip("\r\n")
    except (OSError, ValueError) as error:
        raise InputError(f"cannot read a secret of inputs.toml ({error}); renew the bundle") from None
    if len(secret) < characters_min:
        raise InputError(f"{path} must hold a secret of {characters_min} characters or more")
    return secret


class Broker(NamedTuple):
    host: str
    port: int
    tls: bool
    topic: str
    username: str | None
    password: str | None


def payload_settings(settings: PayloadSettings) -> PayloadSettings:
    """Those alone, without an input's address and secrets, as they are stored. `unfolded` reads them.

    A gateway that is taken back to level 3 must read its queues by them, and refuses keys that it does not
    know. So each unit becomes a scale and an offset, and what was really set is folded into `ignore`. Level 3
    refuses SenML with any such key, so that is stored as JSON whose `id` no message has; see `readable_pair`.
    """
    if type(settings) is PayloadSettings:
        return settings
    own = PayloadSettings(**{key: getattr(settings, key) for key in PayloadSettings.__struct_fields__})
    if own.format == "senml":
        if own.fields is None and own.time is None and not (own.ignore or own.time_zone):
            return own
        own = msgspec.structs.replace(own, format="json", id=_FOLDED)
    fields = own.fields
    if fields and not own.names_fields:
        fields = {**ALIASES, **{each.name: each.name for each in DEFAULT_KINDS}, **fields}
    plain = msgspec.structs.replace(
        own,
        fields=fields and {path: _at_level_3(path, each) for path, each in fields.items()},
        time_zone=msgspec.UNSET,
    )
    if _meaning(_with_all_keys(plain)) == _meaning(own):
        return plain
    folded = _FOLDED + msgspec.json.encode((own.fields, own.time_zone or None)).decode()
    return msgspec.structs.replace(plain, ignore=(*own.ignore, folded))


def readable_pair(stored: PayloadSettings) -> tuple[PayloadSettings, PayloadSettings | None]:
    """The settings by which level 3 can read a message, and the stored ones if those differ."""
    if stored.id != _FOLDED:
        return stored, None
    plain: dict[str, Any] = {"id": None, "time": None, "fields": None, "ignore": ()}
    return msgspec.structs.replace(stored, format="senml", **plain), stored


def _meaning(settings: PayloadSettings) -> object:
    return settings.time_zone, {
        path: (each, None)
        if isinstance(each, str)
        else (each.kind, each.unit, each.missing, each.scale is None and each.offset is None)
        for path, each in (settings.fields or {}).items()
    }


def _at_level_3(path: str, field: str | Field) -> str | Field:
    if isinstance(field, str):
        return field
    kind, conversion = field.kind or ALIASES.get(path, path), None
    with suppress(InputError):  # The unit of a site's own kind is not known here.
        conversion = field.conversion(DEFAULT_KINDS.named(kind)) if field.unit else None
    own = Conversion(1.0 if field.scale is None else field.scale, field.offset or 0.0)
    return Field(kind, *(conversion or own))


def unfolded(stored: PayloadSettings) -> PayloadSettings:
    """What `payload_settings` was given."""
    settings = _with_all_keys(stored)
    return msgspec.structs.replace(settings, format="senml", id=None) if stored.id == _FOLDED else settings


def _with_all_keys(stored: PayloadSettings) -> PayloadSettings:
    """Level 3 stored a scale of 1 for a field that had none."""
    if stored.ignore and stored.ignore[-1].startswith(_FOLDED):
        fields, zone = msgspec.json.decode(
            stored.ignore[-1][1:], type=tuple[dict[str, str | Field] | None, str | None]
        )
        ignore = stored.ignore[:-1]
        return msgspec.structs.replace(stored, fields=fields, time_zone=zone or msgspec.UNSET, ignore=ignore)
    fields = stored.fields and {
        path: Field(each.kind)
        if isinstance(each, Field) and each == Field(each.kind, *SAME) and each.kind
        else each
        for path, each in stored.fields.items()
    }
    return msgspec.structs.replace(stored, fields=fields)


def unshared(topic: str) -> str:
    """A shared subscription gives each message to only one client, and so would lose readings."""
    return re.sub(r"^\$(share/[^/]+|queue)/", "", topic)


def topic_of(settings: MqttSettings, gateway: str) -> str:
    """The one to subscribe to."""
    return unshared(given_topic(settings, gateway))


def given_topic(settings: MqttSettings, gateway: str) -> str:
    return settings.url.partition("://")[2].partition("/")[2].replace(GATEWAY, gateway)


def broker_of(settings: MqttSettings, gateway: str) -> Broker:
    """Parses the broker's URL. All after the address is the topic, so a `#` is a wildcard, not a fragment."""
    scheme, _, rest = settings.url.partition("://")
    address, _, topic = rest.partition("/")
    try:
        parts = urlsplit(f"//{address}")
        host, port = parts.hostname, parts.port
        host = host and host.replace(GATEWAY, gateway)
        (host or "").encode("idna")
    except ValueError:
        host = None
    if scheme not in ("mqtt", "mqtts") or not host or not topic:
        raise InputError(
            "a broker is given as mqtt://HOST:PORT/TOPIC, or with TLS as mqtts://HOST:PORT/TOPIC"
        )
    if scheme == "mqtt" and (settings.ca_file or settings.cert_file):
        raise InputError("the broker has certificates, so its address must begin with mqtts://")
    topic = topic_of(settings, gateway)
    *levels, last = topic.split("/")
    if any(level != "+" and {"+", "#"} & set(level) for level in [*levels, last.replace("#", "+")]):
        raise InputError(f"in the topic {topic!r}, + and # must each be a whole level, and # the last")
    username = unquote(parts.username) if parts.username else settings.username
    username = username and username.replace(GATEWAY, gateway)
    password = unquote(parts.password) if parts.password else settings.password
    password = read_secret(settings.password_file, 1) if settings.password_file else password
    if password and scheme == "mqtt" and not (is_loopback(host) or settings.cleartext_password):
        raise InputError(
            f"the password for the broker at {host} would travel in the clear; use mqtts://, "
            "or add cleartext_password = true to its table in inputs.toml"
        )
    return Broker(
        host, port or (8883 if scheme == "mqtts" else 1883), scheme == "mqtts", topic, username, password
    )


def read_inputs(site_path: Path, mqtt_url: str = "", udp_host: str = "") -> Inputs:
    """The options win over the file, which need not exist. Its paths are relative to the site's folder."""
    path, table = site_path / paths.INPUTS, read_table(site_path)
    for *_, settings in (sections := sections_of(table)):
        spell_out(settings)
        for key in settings.keys() & FILE_KEYS:
            settings[key] = str(site_path / str(settings[key]))
    try:
        inputs = msgspec.convert(table, Inputs)
        sources = {each.source: _source(each, inputs) for each in sections if each.source}
    except (ValueError, msgspec.ValidationError, InputError) as error:
        raise InputError(f"{path}: {error}") from None
    mqtt = inputs.mqtt or MqttSettings()
    shared = not mqtt_url and _is_common_wildcard(mqtt.url)
    mqtt = msgspec.structs.replace(
        mqtt, url=mqtt_url or mqtt.url, shared=shared if mqtt.shared is None else mqtt.shared
    )
    udp = msgspec.structs.replace(inputs.udp, host=udp_host or inputs.udp.host)
    return Inputs(udp, mqtt if mqtt.url else None, inputs.http, sources)


def _source(section: Section, inputs: Inputs) -> MqttSource | HttpSource:
    given = {key: value for key, value in section.settings.items() if key != "protocol"}
    try:
        if section.protocol == "http":
            if inputs.http is None:
                raise InputError("it is served at the address of [http], so add that table")
            return msgspec.convert(given, HttpSource)
        if not (source := msgspec.convert(given, MqttSource)).url:
            raise InputError('give the url of its broker, or protocol = "http"')
    except (msgspec.ValidationError, InputError) as error:
        raise InputError(f"under {section.heading}: {error}") from None
    shared = _is_common_wildcard(source.url) if source.shared is None else source.shared
    return msgspec.structs.replace(source, shared=shared)


def _is_common_wildcard(url: str) -> bool:
    return GATEWAY not in url.split("/", 3)[-1] and bool({"+", "#"} & set(url))
