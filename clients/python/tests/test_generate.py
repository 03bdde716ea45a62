import typing
import unittest
from unittest import mock

from cellfleet import Cell, FleetClient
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


def generate_customer_module(**verbs_by_method: str) -> str:
    content = {"content": {"application/json": {"schema": {"type": "string"}}}}
    operation = {"parameters": [], "responses": {"200": content}}
    paths = {f"/v1/cells/customer/{{id}}/{method}": {verb: operation} for method, verb in verbs_by_method.items()}
    return ModuleGenerator({"paths": paths, "components": {"schemas": {}}}).generate_module()
