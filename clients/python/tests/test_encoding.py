import unittest
from datetime import date
from decimal import Decimal

from cellfleet._encoding import encode_json, encode_query, encode_segment


class EncodingTest(unittest.TestCase):
    def test_sorts_members_and_keeps_every_digit(self) -> None:
        argument = {"b": [2**63 - 1, Decimal("19.90")], "a": date(2027, 3, 4)}
        self.assertEqual(encode_json(argument), b'{"a":"2027-03-04","b":[9223372036854775807,"19.90"]}')

    def test_refuses_values_without_json_form(self) -> None:
        for value in (float("nan"), {1}, "\ud800"):
            for encode_argument in (encode_json, encode_query):
                with self.subTest(value=ascii(value)), self.assertRaises((TypeError, ValueError)):
                    encode_argument({"value": value})

    def test_repeats_query_parameter_of_list(self) -> None:
        argument = {"tags": ["a b", "c+d"], "none": [], "note": None, "flag": False, "price": Decimal("1.50")}
        self.assertEqual(encode_query(argument), "?tags=a%20b&tags=c%2Bd&flag=false&price=1.50")

    def test_refuses_mapping_as_query_parameter(self) -> None:
        with self.assertRaisesRegex(TypeError, "nested is a mapping"):
            encode_query({"nested": {}})

    def test_refuses_empty_id(self) -> None:
        with self.assertRaisesRegex(ValueError, "cell_id=''"):
            encode_segment("cell_id", "")
