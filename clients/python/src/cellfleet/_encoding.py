import json
from collections.abc import Mapping
from datetime import date, time
from decimal import Decimal
from urllib.parse import quote, urlencode
from uuid import UUID


def encode_json(value: object) -> bytes:
    """Sorts the members, so that equal arguments have equal bytes, as a repeat with a key requires."""
    text = json.dumps(
        value, allow_nan=False, default=_convert_value, ensure_ascii=False, separators=(",", ":"), sort_keys=True
    )
    return text.encode()


def encode_query(argument: Mapping[str, object]) -> str:
    """Returns the query string with its `?`, or "". A list repeats its parameter."""
    parameters = [
        (name, _format_parameter(name, value))
        for name, member in argument.items()
        if member is not None
        for value in (member if isinstance(member, list | tuple) else [member])
    ]
    return "?" + urlencode(parameters, quote_via=quote) if parameters else ""


def encode_segment(name: str, text: str) -> str:
    if not isinstance(text, str) or not text:
        raise ValueError(f"{name}={text!r} is invalid, expected a non-empty string")
    # Some proxies resolve the literal segments "." and "..".
    return text.replace(".", "%2E") if text in (".", "..") else quote(text, safe="")


def _format_parameter(name: str, value: object) -> str:
    if isinstance(value, str):
        return value
    scalar = value if isinstance(value, int | float) else _convert_value(value)
    if isinstance(scalar, dict):
        raise TypeError(f"The query parameter {name} is a mapping, expected a scalar or a list of scalars")
    return scalar if isinstance(scalar, str) else json.dumps(scalar, allow_nan=False)


def _convert_value(value: object) -> object:
    if isinstance(value, Decimal | UUID):
        return str(value)
    if isinstance(value, date | time):
        return value.isoformat()
    if isinstance(value, Mapping):
        return dict(value)
    raise TypeError(f"The argument has a {type(value).__name__}, expected a JSON value, Decimal, UUID, date or time")
