import json
from collections.abc import Mapping
from dataclasses import dataclass
from typing import Any

Schema = Mapping[str, Any]


@dataclass(frozen=True)
class ResultDecoder:
    """Decodes the results of one method. `schema` may refer to the named `schemas`, and an empty one accepts all."""

    schema: Schema
    schemas: Mapping[str, Schema]

    def decode_result(self, body: bytes) -> object:
        """Raises `ValueError` for invalid JSON, or if a record lacks a required member, as it does after a rename."""
        result = json.loads(body)
        pending = [(result, self.schema)]
        while pending:
            value, schema = pending.pop()
            schema = self._resolve_schema(schema)
            if isinstance(value, list) and "items" in schema:
                pending += ((element, schema["items"]) for element in value)
            elif isinstance(value, dict):
                pending += self._list_parts(value, schema)
        return result

    def _resolve_schema(self, schema: Schema) -> Schema:
        return self.schemas[schema["$ref"].removeprefix("#/components/schemas/")] if "$ref" in schema else schema

    def _list_parts(self, value: dict[str, object], schema: Schema) -> list[tuple[object, Schema]]:
        """Checks the members of `value` itself, and returns the values that remain to be checked."""
        if "oneOf" in schema:
            # A subtype that the application has added since has no schema, and the caller sees its @type.
            reference = schema["discriminator"]["mapping"].get(str(value.get("@type")))
            return [(value, {"$ref": reference})] if reference else []
        if "properties" not in schema:
            return [(member, schema["additionalProperties"]) for member in value.values()] if schema else []
        if missing_names := [name for name in schema.get("required", []) if name not in value]:
            raise ValueError(f"a record lacks {missing_names} and has {list(value)}; generate the module again")
        return [(value[name], member) for name, member in schema["properties"].items() if name in value]
