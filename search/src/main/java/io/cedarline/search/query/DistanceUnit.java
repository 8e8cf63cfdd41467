package io.cedarline.search.query;

import io.cedarline.common.error.CedarlineException;
import io.cedarline.common.error.ErrorType;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The units of geographic distances. */
public enum DistanceUnit {
  MILLIMETERS(0.001, "mm", "millimeters"),
  CENTIMETERS(0.01, "cm", "centimeters"),
  METERS(1, "m", "meters"),
  KILOMETERS(1000, "km", "kilometers"),
  INCHES(0.0254, "in", "inch"),
  FEET(0.3048, "ft", "feet"),
  YARDS(0.9144, "yd", "yards"),
  MILES(1609.344, "mi", "miles"),
  NAUTICAL_MILES(1852, "nmi", "nauticalmiles");

  private static final Pattern DISTANCE =
      Pattern.compile("\\s*(\\d{1,15}(?:\\.\\d*)?(?:[eE][+-]?\\d{1,2})?|\\.\\d+)\\s*([a-zA-Z]*)");

  private final double meters;
  private final String symbol;
  private final String longName;

  DistanceUnit(double meters, String symbol, String longName) {
    this.meters = meters;
    this.symbol = symbol;
    this.longName = longName;
  }

  public double getMeters() {
    return meters;
  }

  public static DistanceUnit parse(String name) {
    for (DistanceUnit unit : values()) {
      if (List.of(unit.symbol, unit.longName).contains(name.equals("NM") ? "nmi" : name)) {
        return unit;
      }
    }
    throw new CedarlineException(
        ErrorType.ILLEGAL_ARGUMENT, "unknown distance unit [" + name + "]");
  }

  /** Parses a non-negative distance such as {@code 2.5km}. A bare number is in this unit. */
  public double parseMeters(String text) {
    Matcher matcher = DISTANCE.matcher(text);
    if (!matcher.matches()) {
      throw new CedarlineException(
          ErrorType.ILLEGAL_ARGUMENT, "failed to parse [" + text + "] as a non-negative distance");
    }
    DistanceUnit unit = matcher.group(2).isEmpty() ? this : parse(matcher.group(2));
    return Double.parseDouble(matcher.group(1)) * unit.meters;
  }
}
