"""`inputs.toml`: where gateways listen for readings, and how they read JSON. docs/connect.md describes it."""

import tomllib
from pathlib import Path
from typing import Annotated, Literal, NamedTuple
from urllib.parse import unquote, urlsplit

import msgspec

from vicinal.core.errors import InputError
from vicinal.site import paths
from vicinal.site.settings import is_loopback

GATEWAY = "{gateway}"
"""In a broker's host, user name or topic, it stands for the gateway's id."""
Port = Annotated[int, msgspec.Meta(gt=0, lt=65536)]


class _Table(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    pass


class Field(_Table, frozen=True):
    """Maps a message's field to a kind. The reading is its number times `scale`, plus `offset`."""

    kind: str
    scale: float = 1.0
    offset: float = 0.0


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
    deduplicate: bool = True
    """Whether a LoRaWAN frame that returns under a new time counts once."""
    shared: bool | None = None
    """Whether other gateways' sensors come too. By default, if the file gives all one MQTT wildcard."""

    def __post_init__(self) -> None:
        mapping = self.id, self.time, self.values, self.fields, self.history, self.history_time
        if self.format == "senml" and any(each is not None for each in mapping):
            raise InputError('SenML takes no mapping; for other JSON, set format = "json"')


class MqttSettings(PayloadSettings, frozen=True):
    url: str = ""
    username: str | None = None
    password: str | None = None
    ca_file: str | None = None
    cert_file: str | None = None
    key_file: str | None = None


class HttpSettings(PayloadSettings, frozen=True):
    token: str = ""
    host: str = "127.0.0.1"
    port: Port | None = None
    """By default, the number of the gateway's UDP port."""
    cert_file: str | None = None
    key_file: str | None = None

    def __post_init__(self) -> None:
        super().__post_init__()
        if len(self.token) < 16:
            raise InputError("[http] needs a token of 16 characters or more")
        if not (self.cert_file or is_loopback(self.host)):
            raise InputError(
                f"[http] needs a cert_file on {self.host}, or its token would travel in the clear"
            )


class UdpSettings(TimeSettings, frozen=True):
    host: str | None = None


class Inputs(_Table, frozen=True):
    udp: UdpSettings = UdpSettings()
    mqtt: MqttSettings | None = None
    http: HttpSettings | None = None


class Broker(NamedTuple):
    host: str
    port: int
    tls: bool
    topic: str
    username: str | None
    password: str | None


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
    topic = topic.replace(GATEWAY, gateway)
    *levels, last = topic.split("/")
    if any(level != "+" and {"+", "#"} & set(level) for level in [*levels, last.replace("#", "+")]):
        raise InputError(f"in the topic {topic!r}, + and # must each be a whole level, and # the last")
    username = unquote(parts.username) if parts.username else settings.username
    username = username and username.replace(GATEWAY, gateway)
    password = unquote(parts.password) if parts.password else settings.password
    return Broker(
        host, port or (8883 if scheme == "mqtts" else 1883), scheme == "mqtts", topic, username, password
    )


def read_inputs(site_path: Path, mqtt_url: str = "", udp_host: str = "") -> Inputs:
    """The options win over the file, which need not exist. Its paths are relative to the site's folder."""
    path = site_path / paths.INPUTS
    try:
        table = tomllib.loads(path.read_text(encoding="utf-8-sig")) if path.exists() else {}
        for section in filter(lambda each: isinstance(each, dict), table.values()):
            for key in section.keys() & {"ca_file", "cert_file", "key_file"}:
                section[key] = str(site_path / str(section[key]))
        inputs = msgspec.convert(table, Inputs)
    except (ValueError, msgspec.ValidationError, InputError) as error:
        raise InputError(f"{path}: {error}") from None
    mqtt = inputs.mqtt or MqttSettings()
    shared = not mqtt_url and GATEWAY not in mqtt.url.split("/", 3)[-1] and bool({"+", "#"} & set(mqtt.url))
    mqtt = msgspec.structs.replace(
        mqtt, url=mqtt_url or mqtt.url, shared=shared if mqtt.shared is None else mqtt.shared
    )
    udp = msgspec.structs.replace(inputs.udp, host=udp_host or inputs.udp.host)
    return Inputs(udp, mqtt if mqtt.url else None, inputs.http)
