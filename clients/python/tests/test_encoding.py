import enum
import unittest
from datetime import UTC, date, datetime, time
from decimal import Decimal
from zoneinfo import ZoneInfo

from cellfleet._encoding import encode_json, encode_query, encode_segment


class Depot(str, enum.Enum):  # noqa: UP042 - Unlike a StrEnum, its __str__ returns the name.
    NORTH = "north"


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
        self.assertEqual(encode_query(argument), "?flag=false&none%5B%5D&price=1.50&tags=a%20b&tags=c%2Bd")

    def test_sends_value_of_enum_member_in_query_as_in_command(self) -> None:
        north = Depot.NORTH
        self.assertEqual(encode_json({north: [north]}), b'{"north":["north"]}')
        self.assertEqual(encode_query({north: [north], "one": north}), "?north=north&one=north")

    def test_keeps_zone_of_datetime(self) -> None:
        zone = ZoneInfo("Europe/Berlin")
        times = [datetime(2027, 10, 31, 2, 30, tzinfo=zone, fold=1), datetime(2027, 1, 1, tzinfo=UTC)]
        self.assertEqual(
            encode_json(times), b'["2027-10-31T02:30:00+01:00[Europe/Berlin]","2027-01-01T00:00:00+00:00"]'
        )
        self.assertRaisesRegex(ValueError, "zone", encode_json, time(9, tzinfo=zone))

    def test_refuses_mapping_as_query_parameter(self) -> None:
        with self.assertRaisesRegex(TypeError, "nested is a mapping"):
            encode_query({"nested": {}})

    def test_refuses_empty_id(self) -> None:
        with self.assertRaisesRegex(ValueError, "cell_id=''"):
            encode_segment("cell_id", "")
