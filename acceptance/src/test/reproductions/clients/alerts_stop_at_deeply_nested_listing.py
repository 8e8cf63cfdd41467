"""discovery-11 (S75): one acknowledged listing whose JSON has 98 levels stops SavedSearchAlerts at
every start, because the percolate request around it exceeds the limit of 100 levels. No later
listing gets an alert, although the mappings refuse no value.

--control writes a listing of 90 levels.
"""

from alerts_support import collect_alerts

from cluster import CONTROL, run_reproduction

LEVEL_COUNT = 90 if CONTROL else 98


def main() -> str | None:
    extra = "value"
    for _ in range(LEVEL_COUNT - 1):
        extra = {"child": extra}
    alerts, error = collect_alerts([("deep", {"title": "lamp", "price": 5, "extra": extra})])
    if error:
        return f"the program exits at both starts, with the alerts {alerts}: {error}"
    return None if alerts == [("deep", "new_match")] else f"the alerts are {alerts}"


if __name__ == "__main__":
    run_reproduction(main)
