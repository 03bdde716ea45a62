"""Converts a page of the change feed to rows for the temporary tables of schema.sql.

PostgreSQL stores neither U+0000, an unpaired surrogate nor a number with a huge exponent. The conversion
replaces them, and keeps ids, keys and member names distinct that differ only in a replaced character.
"""

import hashlib
import json
import re
from dataclasses import dataclass, field
from typing import Any

REPLACEMENT_CHARACTER = "\ufffd"
UNSTORABLE_CHARACTER = re.compile("[\0\ud800-\udfff]")
# A numeric has up to 16,383 digits after the decimal point, and a stored number up to 1,000 characters.
UNSTORABLE_EXPONENT = re.compile(r"[eE][-+]?0*[1-9][0-9]{4}")
INTEGER = re.compile(r"-?[0-9]+")

Row = tuple[str | bytes | bool | None, ...]

encode_string = json.JSONEncoder(ensure_ascii=False).encode


class NumberText(str):
    """A JSON number with a fraction or an exponent, which a float would round."""

    __slots__ = ()


@dataclass
class PageRows:
    """The net effect of a page, to be applied in the order resets, removals, writes."""

    cursor: str
    complete_time: str | None
    change_count: int
    resets: list[Row] = field(default_factory=list)
    removals: list[Row] = field(default_factory=list)
    writes: list[Row] = field(default_factory=list)


def replace_unstorable_characters(text: str) -> str:
    return text if text.isprintable() else UNSTORABLE_CHARACTER.sub(REPLACEMENT_CHARACTER, text)


def encode_value(value: Any) -> str:
    """Returns JSON that jsonb accepts. A number outside the range of numeric becomes a string."""
    if isinstance(value, NumberText):
        return f'"{value}"' if UNSTORABLE_EXPONENT.search(value) else value
    if isinstance(value, str):
        return encode_string(replace_unstorable_characters(value))
    if isinstance(value, dict):
        return encode_object(value)
    if isinstance(value, list):
        return f"[{','.join(map(encode_value, value))}]"
    return "null" if value is None else str(value).lower()


def encode_object(members: dict[str, Any]) -> str:
    """A member name that equals another one after its replacement gets its JSON string appended."""
    encoded_members = {}
    for name, value in members.items():
        stored_name = replace_unstorable_characters(name)
        while stored_name != name and (stored_name in members or stored_name in encoded_members):
            stored_name += json.dumps(name)
        encoded_members[stored_name] = f"{encode_string(stored_name)}:{encode_value(value)}"
    return f"{{{','.join(encoded_members.values())}}}"


def get_key_type(entry: dict[str, Any]) -> str | None:
    """Returns None if the key may be a Long or a String, because a node of 0.4.0 sends no keyType."""
    if entry["key"] is None:
        return "none"
    key_type: str | None = entry.get("keyType")
    return key_type or (None if INTEGER.fullmatch(entry["key"]) else "string")


def hash_exact_key(cell_id: str, key_type: str | None, key: str) -> bytes:
    """The prefix is invalid UTF-8, so the result differs from the hash of any key's text."""
    return hashlib.sha256(b"\xff" + json.dumps([cell_id, key_type or "string", key]).encode()).digest()


def add_cell_rows(page: PageRows, cell_type: str, cell_id: str, changes: list[dict[str, Any]]) -> None:
    """Adds the last write of each key that no later reset in changes removes."""
    stored_id = replace_unstorable_characters(cell_id)
    exact_id = "" if stored_id == cell_id else json.dumps(cell_id)
    values: dict[tuple[str, str | None, str], Any] = {}
    for change in changes:
        if change["reset"]:
            values.clear()
        for entry in change["entries"]:
            values[entry["state"], get_key_type(entry), entry["key"] or ""] = entry["value"]
    if any(change["reset"] for change in changes):
        page.resets.append((cell_type, stored_id, exact_id))
    for (state, key_type, key), value in values.items():
        stored_key = replace_unstorable_characters(key)
        key_hash = hashlib.sha256(stored_key.encode()).digest()
        if exact_id or stored_key != key or key_type == "long" or (key_type, key) == ("string", ""):
            # Other keys have the same text. An untyped row with that text is this key's earlier row.
            page.removals.append((cell_type, stored_id, state, key_hash, True))
            key_hash = hash_exact_key(cell_id, key_type, key)
        if key_type is None:
            page.removals.append((cell_type, stored_id, state, hash_exact_key(cell_id, "long", key), False))
        elif key_type == "long" and exact_id:
            page.removals.append((cell_type, stored_id, state, hash_exact_key(cell_id, None, key), True))
        if value is None:
            page.removals.append((cell_type, stored_id, state, key_hash, False))
        else:
            row = (cell_type, stored_id, state, stored_key, encode_value(value), key_hash, key_type, exact_id)
            page.writes.append(row)


def parse_page(text: str) -> PageRows:
    fields = json.loads(text, parse_float=NumberText, parse_constant=str)
    page = PageRows(fields["cursor"], fields.get("completeTime"), len(fields["changes"]))
    changes_by_cell: dict[tuple[str, str], list[dict[str, Any]]] = {}
    for change in fields["changes"]:
        changes_by_cell.setdefault((change["type"], change["id"]), []).append(change)
    for (cell_type, cell_id), changes in changes_by_cell.items():
        add_cell_rows(page, cell_type, cell_id, changes)
    return page
