"""Verifies the OpenID Connect token that a proxy or a script passes on. No other header is believed."""

import json
import threading
import urllib.request
from typing import NamedTuple

import jwt

from vicinal.core.errors import InputError, Unavailable
from vicinal.logbook.settings import DeskSettings, check_provider_url
from vicinal.schema.errors import Forbidden, Unauthorized

ALGORITHMS = [f"{family}{bits}" for family in ("RS", "PS", "ES") for bits in (256, 384, 512)] + ["EdDSA"]
"""None has a shared secret, for which a public key could be passed off."""
LEEWAY_S = 5
PROVIDER_TIMEOUT_S = 5


class User(NamedTuple):
    name: str
    subject: str
    groups: tuple[str, ...]


class SignOn:
    def __init__(self, settings: DeskSettings) -> None:
        self._settings = settings
        self._keys: jwt.PyJWKClient | None = None
        self._lock = threading.Lock()

    def user(self, authorization: str) -> User:
        """Blocks while the provider's keys are fetched."""
        scheme, _, token = authorization.partition(" ")
        if scheme.lower() != "bearer" or not (token := token.strip()) or not token.isascii():
            raise Unauthorized(
                "sign on through the desk's proxy, or send `Authorization: Bearer` with an ID token"
            )
        settings = self._settings
        try:
            jwt.get_unverified_header(token)
            claims = jwt.decode(
                token,
                self._provider_keys().get_signing_key_from_jwt(token),
                ALGORITHMS,
                audience=settings.audience,
                issuer=settings.issuer,
                leeway=LEEWAY_S,
                options={"require": ["exp", "sub"]},
            )
        except (jwt.PyJWKClientConnectionError, json.JSONDecodeError) as error:
            raise Unavailable(f"cannot fetch the keys of {settings.issuer}: {error}") from None
        except jwt.PyJWTError as error:
            raise Unauthorized(f"the token is not valid: {error}") from None
        email = claims.get("email") if claims.get("email_verified", True) in (True, "true") else None
        stated = claims.get(settings.groups_claim)
        groups = stated if isinstance(stated, list) else [stated]
        known = tuple(each for each in groups if isinstance(each, str) and each in settings.groups)
        user = User(str(email or claims["sub"]), claims["sub"], known)
        if not known:
            raise Forbidden(f"{user.name} is in none of the groups that the desk's settings name")
        return user

    def _provider_keys(self) -> jwt.PyJWKClient:
        """The provider may be down when the desk starts."""
        with self._lock:
            if self._keys is None:
                url = f"{self._settings.issuer.rstrip('/')}/.well-known/openid-configuration"
                try:
                    with urllib.request.urlopen(url, timeout=PROVIDER_TIMEOUT_S) as answer:
                        check_provider_url("jwks_uri", keys_url := json.load(answer)["jwks_uri"])
                except (OSError, ValueError, KeyError, TypeError, InputError) as error:
                    raise Unavailable(f"cannot read {url}: {error}") from None
                self._keys = jwt.PyJWKClient(keys_url, timeout=PROVIDER_TIMEOUT_S)
            return self._keys
