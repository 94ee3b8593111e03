"""Describes the routes, from the same records that serve them."""

import re
from collections.abc import Sequence
from typing import Any

import msgspec

from vicinal import __version__
from vicinal.api.http.params import CONFIDENCE
from vicinal.api.http.routing import JSON, Route
from vicinal.schema.errors import REFUSALS

PATH = "/openapi.json"


class Refusal(msgspec.Struct):
    error: str
    """A code that does not change."""
    detail: str


def describe(routes: Sequence[Route]) -> dict[str, Any]:
    kinds = [Refusal, *(route.answer or dict for route in routes)]
    (refusal, *answers), schemas = msgspec.json.schema_components(
        kinds, ref_template="#/components/schemas/{name}"
    )
    codes: dict[str, list[str]] = {}
    for status, code in REFUSALS.values():
        codes.setdefault(str(status), []).append(code)
    refusals = {
        status: {"description": " or ".join(names), "content": {JSON: {"schema": refusal}}}
        for status, names in codes.items()
    }
    paths: dict[str, dict[str, Any]] = {}
    for route, answer in zip(routes, answers, strict=True):
        paths.setdefault(route.path, {})[route.method.lower()] = _operation(route, answer, list(refusals))
    return {
        "openapi": "3.1.0",
        "info": {"title": "Vicinal", "version": __version__},
        "paths": paths,
        "components": {
            "schemas": schemas,
            "responses": refusals,
            "securitySchemes": {"token": {"type": "http", "scheme": "bearer"}},
        },
    }


def _operation(route: Route, answer: dict[str, Any], statuses: list[str]) -> dict[str, Any]:
    in_path = [
        {"name": name, "in": "path", "required": True, "schema": {"type": "string"}}
        for name in re.findall(r"\{(\w+)\}", route.path)
    ]
    in_query = [
        {"name": param.name, "in": "query", "description": param.description, "schema": param.schema}
        | ({"required": True} if param.required else {})
        for param in (route.params if route.public else (CONFIDENCE, *route.params))
    ]
    content = {media: {"schema": answer} if media == JSON else {} for media in route.media}
    errors: dict[str, Any] = {status: {"$ref": f"#/components/responses/{status}"} for status in statuses}
    if route.errors:
        errors = {str(code): {"description": d, "content": {m: {}}} for code, (d, m) in route.errors.items()}
    operation = {
        "summary": route.summary,
        "parameters": in_path + in_query,
        "security": [] if route.public and route.method == "GET" else [{"token": []}],
        "responses": {"200": {"description": "Success", "content": content}, **errors},
    }
    if route.method == "POST":
        operation["requestBody"] = {"required": True, "content": {route.media[0]: {}}}
    return operation
