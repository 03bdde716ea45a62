import json
import typing
import unittest
from unittest import mock

from cellfleet import Cell, FleetClient, ResultUnavailableError
from cellfleet._generate import ModuleGenerator


class GenerateTest(unittest.TestCase):
    def test_renames_methods_and_records_that_collide_with_other_names(self) -> None:
        content = {"content": {"application/json": {"schema": {"$ref": "#/components/schemas/None"}}}}
        path_item = {"post": {"requestBody": content, "responses": {"200": content}}}
        record = {"properties": {"from": {"type": "string"}, "to": {"type": "integer"}}, "required": ["from"]}
        document = {
            "paths": {"/v1/changes": {"get": {}}}
            | {f"/v1/cells/gift-card/{{id}}/{method}": path_item for method in ("import", "sendCommand")},
            "components": {"schemas": {"None": record, "cellfleet.FeedEntry": {"properties": {"value": {}}}}},
        }
        module: dict[str, typing.Any] = {}

        exec(ModuleGenerator(document).generate_module(), module)  # noqa: S102

        self.assertEqual(module["None_"].__optional_keys__, {"to"})
        with FleetClient("http://127.0.0.1:1") as client, mock.patch.object(Cell, "send_command") as send_command:
            cell = module["GiftCardCell"](client, "a")
            cell.import_({"from": "b"})
            cell.send_command_({"from": "c"}, idempotency_key="key-1")
        self.assertEqual(
            send_command.call_args_list,
            [
                mock.call("import", {"from": "b"}, idempotency_key=None),
                mock.call("sendCommand", {"from": "c"}, idempotency_key="key-1"),
            ],
        )

    def test_gives_command_its_name_although_subscription_of_earlier_query_would_have_it(self) -> None:
        module: dict[str, typing.Any] = {}

        exec(generate_customer_module(newsletter="get", subscribeToNewsletter="post"), module)  # noqa: S102

        with FleetClient("http://127.0.0.1:1") as client, mock.patch.object(Cell, "send_command") as send_command:
            module["CustomerCell"](client, "a").subscribe_to_newsletter()
        send_command.assert_called_once_with("subscribeToNewsletter", idempotency_key=None)

    def test_refuses_methods_with_one_python_name(self) -> None:
        with self.assertRaisesRegex(SystemExit, "getURL and getUrl of customer"):
            generate_customer_module(getURL="get", getUrl="get")


class ResultMembersTest(unittest.TestCase):
    def test_refuses_result_without_required_member(self) -> None:
        renamed = {"@type": "Paid", "amountCents": 500}
        results: list[object] = [{"items": {}}, {"payments": {"a": [renamed]}}]
        for result in results:
            with self.subTest(result), self.assertRaisesRegex(ResultUnavailableError, "a record lacks"):
                query_statement(result)

    def test_accepts_absent_optional_member_and_unknown_members_and_subtypes(self) -> None:
        result = {"payments": {"a": [{"@type": "Paid", "cents": 500, "fee": 1}, {"@type": "Refunded"}]}}

        self.assertEqual(query_statement(result), result)


def query_statement(result: object) -> object:
    """Returns what a generated class makes of `result`."""
    payments = {"type": "array", "items": {"$ref": "#/components/schemas/Payment"}}
    schemas = {
        "Statement": {
            "properties": {
                "payments": {"type": "object", "additionalProperties": payments},
                "note": {"type": "string"},
            },
            "required": ["payments"],
        },
        "Payment": {
            "oneOf": [{"$ref": "#/components/schemas/Paid"}],
            "discriminator": {"propertyName": "@type", "mapping": {"Paid": "#/components/schemas/Paid"}},
        },
        "Paid": {
            "properties": {"@type": {"enum": ["Paid"]}, "cents": {"type": "integer"}},
            "required": ["@type", "cents"],
        },
    }
    content = {"content": {"application/json": {"schema": {"$ref": "#/components/schemas/Statement"}}}}
    paths = {"/v1/cells/account/{id}/getStatement": {"get": {"parameters": [], "responses": {"200": content}}}}
    module: dict[str, typing.Any] = {}
    exec(ModuleGenerator({"paths": paths, "components": {"schemas": schemas}}).generate_module(), module)  # noqa: S102
    response = mock.Mock(headers={"Cell-Version": "1"}, data=json.dumps(result).encode())
    with FleetClient("http://127.0.0.1:1") as client, mock.patch("cellfleet._call.Call.run_attempts") as run_attempts:
        run_attempts.return_value = response
        return module["AccountCell"](client, "a").get_statement().value


def generate_customer_module(**verbs_by_method: str) -> str:
    content = {"content": {"application/json": {"schema": {"type": "string"}}}}
    operation = {"parameters": [], "responses": {"200": content}}
    paths = {f"/v1/cells/customer/{{id}}/{method}": {verb: operation} for method, verb in verbs_by_method.items()}
    return ModuleGenerator({"paths": paths, "components": {"schemas": {}}}).generate_module()
