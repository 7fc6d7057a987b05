"""The written forms of a date. The list is closed, and equals that of DateTexts.java."""

import datetime
import re

TIME_PROBLEM = "a timestamp that is not at midnight in its own zone"

_MONTH_PREFIXES = ("jan", "feb", "mar", "apr", "may", "jun", "jul", "aug", "sep", "oct", "nov", "dec")
_MONTH_NAME = (
    "jan(?:uary)?|feb(?:ruary)?|mar(?:ch)?|apr(?:il)?|may|june?|july?"
    "|aug(?:ust)?|sep(?:t|tember)?|oct(?:ober)?|nov(?:ember)?|dec(?:ember)?"
)
_WEEKDAY = "(?:(?:mon|tue|wed|thu|fri|sat|sun)[a-z]*,? )?"
_DAY = r"(?P<day>[0-3]?\d)"
_YEAR = r"(?P<year>\d{4}|\d\d)"
_TIME = (
    r"(?:(?:T|,? )(?P<time>\d\d?(?::\d\d){1,2}(?:[.,]\d+)?(?: ?[ap]m)?)"
    r"(?: ?(?:Z|[a-z]{3,4}))?(?: ?[-+]\d\d(?::?\d\d)?)?(?:\[.+])?)?"
)
_MIDNIGHT = re.compile(r"(?i)[0:.,]+|12:[0:.,]+ ?am")
_FORMS = [
    re.compile(date + _TIME, re.IGNORECASE | re.ASCII)
    for date in (
        rf"(?P<year>\d{{4}})[-/.](?P<month>\d\d?|{_MONTH_NAME})[-/.](?P<day>\d\d?)",
        rf"{_DAY}\. ?(?P<month>[0-3]?\d)\. ?{_YEAR}",
        rf"{_WEEKDAY}{_DAY}(?:st|nd|rd|th|\.)?[-/ ]?(?P<month>{_MONTH_NAME})\.?,?[-/ ]?{_YEAR}",
        rf"{_WEEKDAY}(?P<month>{_MONTH_NAME})\.?[-/ ]{_DAY}(?:st|nd|rd|th)?,?[-/ ]{_YEAR}",
        rf"{_DAY}[-/](?P<month>[0-3]?\d)[-/]{_YEAR}",
    )
]
_YEAR_LAST = _FORMS[-1]


def has_date_form(text: str) -> bool:
    """Returns whether `text` has the form of a date or a timestamp, even of one that `parse_date` refuses."""
    return _match_form(text) is not None


def parse_date(text: str) -> datetime.date:
    """Raises ValueError with the cause unless `text` denotes exactly one day."""
    parts = _match_form(text)
    if parts is None:
        raise ValueError("which is no date")
    if parts.re is _YEAR_LAST:
        raise ValueError("in which the day and the month can have either order")
    if len(parts["year"]) < 4:
        raise ValueError("whose year has no century")
    if parts["time"] is not None and not _MIDNIGHT.fullmatch(parts["time"]):
        raise ValueError(TIME_PROBLEM)
    month = int(parts["month"]) if parts["month"].isdigit() else _MONTH_PREFIXES.index(parts["month"][:3].lower()) + 1
    try:
        return datetime.date(int(parts["year"]), month, int(parts["day"]))
    except ValueError:
        raise ValueError("which is no day of the calendar") from None


def _match_form(text: str) -> re.Match[str] | None:
    return next(filter(None, (form.fullmatch(text) for form in _FORMS)), None)
