import json
from collections.abc import Mapping
from datetime import date, datetime, time
from decimal import Decimal
from urllib.parse import quote
from uuid import UUID


def encode_json(value: object) -> bytes:
    """Sorts the members, so that equal arguments have equal bytes, as a repeat with a key requires."""
    text = json.dumps(
        value, allow_nan=False, default=_convert_value, ensure_ascii=False, separators=(",", ":"), sort_keys=True
    )
    return text.encode()


def encode_query(argument: Mapping[str, object]) -> str:
    """Returns the query string with its `?`, or "". A list repeats its parameter, and an empty one is `name[]`."""
    parameters = []
    # Each name and value gets the text that it has in a command, whatever the `__str__` of its class returns.
    for name, member in json.loads(encode_json(argument)).items():
        if member == []:
            parameters.append(quote(f"{name}[]", safe=""))
        elif member is not None:
            values = member if isinstance(member, list) else [member]
            parameters += [f"{quote(name, safe='')}={_encode_parameter(name, value)}" for value in values]
    return "?" + "&".join(parameters) if parameters else ""


def encode_segment(name: str, text: str) -> str:
    if not isinstance(text, str) or not text:
        raise ValueError(f"{name}={text!r} is invalid, expected a non-empty string")
    # Some proxies resolve the literal segments "." and "..".
    return text.replace(".", "%2E") if text in (".", "..") else quote(text, safe="")


def _encode_parameter(name: str, value: object) -> str:
    if not isinstance(value, str | int | float):
        description = "a mapping" if isinstance(value, dict) else "a list with None or another list"
        raise TypeError(f"The query parameter {name} is {description}, expected a scalar or a list of scalars")
    return quote(value if isinstance(value, str) else json.dumps(value), safe="")


def _convert_value(value: object) -> object:
    if isinstance(value, Decimal | UUID):
        return str(value)
    if isinstance(value, datetime | time):
        return value.isoformat() + _format_zone(value)
    if isinstance(value, date):
        return value.isoformat()
    if isinstance(value, Mapping):
        return dict(value)
    raise TypeError(f"The argument has a {type(value).__name__}, expected a JSON value, Decimal, UUID, date or time")


def _format_zone(value: datetime | time) -> str:
    """Returns the suffix of RFC 9557 that names the zone of `value`, or "" for no zone or a fixed offset."""
    if value.tzinfo is None:
        return ""
    # ZoneInfo has `key`, and pytz has `zone`.
    name = getattr(value.tzinfo, "key", None) or getattr(value.tzinfo, "zone", None)
    if name and isinstance(value, datetime):
        return f"[{name}]"
    if value.tzinfo.utcoffset(None) is None:
        raise ValueError(f"The zone of {value!r} cannot be sent, expected a datetime with a ZoneInfo or a fixed offset")
    return ""
