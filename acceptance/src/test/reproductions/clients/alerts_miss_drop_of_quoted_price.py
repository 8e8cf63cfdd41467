"""discovery-12 (S75): SavedSearchAlerts writes no price_drop if the earlier or the later price is a
JSON string, which the long field coerces and the saved search's range matches.

--control writes the prices as JSON numbers.
"""

from alerts_support import collect_alerts

from cluster import CONTROL, run_reproduction

RUNS_IN_CI = True
PRICES = [1800, 900] if CONTROL else ["1800", "900"]
EXPECTED_ALERTS = [("lamp", "new_match"), ("lamp", "price_drop")]


def main() -> str | None:
    alerts, error = collect_alerts([("lamp", {"title": "lamp", "price": each}) for each in PRICES])
    if alerts == EXPECTED_ALERTS or (error and "price" in error):
        return None
    if error:
        raise RuntimeError(error)
    return f"the prices {PRICES} give the alerts {alerts} instead of {EXPECTED_ALERTS}"


if __name__ == "__main__":
    run_reproduction(main)
