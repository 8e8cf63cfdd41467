package io.cedarline.cli.workload;

/** The shapes of searches, with their share of the traffic. */
public enum SearchKind {
  RELEVANCE(40),
  FILTERED(20),
  NEWEST(15),
  BROWSE(10),
  CHEAPEST(7),
  SELLER(3),
  NEARBY(3),
  FACETED(2);

  /** The order of the hits. */
  public enum Order {
    SCORE,
    NEWEST_FIRST,
    CHEAPEST_FIRST
  }

  private final int percent;

  SearchKind(int percent) {
    this.percent = percent;
  }

  /** Returns the kind at {@code percentile}, from 0 to 99, of the traffic. */
  static SearchKind selectByPercentile(int percentile) {
    int remainder = percentile;
    for (SearchKind kind : values()) {
      remainder -= kind.percent;
      if (remainder < 0) {
        return kind;
      }
    }
    throw new IllegalArgumentException("percentile " + percentile + " is not below 100");
  }

  public boolean matchesTitle() {
    return this != BROWSE && this != SELLER;
  }

  public Order getOrder() {
    return switch (this) {
      case NEWEST, BROWSE, SELLER -> Order.NEWEST_FIRST;
      case CHEAPEST -> Order.CHEAPEST_FIRST;
      case RELEVANCE, FILTERED, NEARBY, FACETED -> Order.SCORE;
    };
  }
}
