package io.cedarline.cli.workload;

import com.fasterxml.jackson.databind.PropertyNamingStrategies.SnakeCaseStrategy;
import com.fasterxml.jackson.databind.annotation.JsonNaming;
import java.util.List;

/**
 * The source of one listing. {@code price} is in cents, {@code createdAt} in epoch milliseconds.
 */
@JsonNaming(SnakeCaseStrategy.class)
public record Listing(
    String title,
    String description,
    String category,
    String brand,
    String condition,
    String status,
    String sellerId,
    long price,
    Location location,
    long createdAt) {
  public static final String ACTIVE = "active";
  public static final String SOLD = "sold";

  /** The index mappings that fit this record. */
  public static final String MAPPINGS =
      """
      {"properties": {
        "title": {"type": "text"},
        "description": {"type": "text"},
        "category": {"type": "keyword"},
        "brand": {"type": "keyword"},
        "condition": {"type": "keyword"},
        "status": {"type": "keyword"},
        "seller_id": {"type": "keyword"},
        "price": {"type": "long"},
        "location": {"type": "geo_point"},
        "created_at": {"type": "date"}}}
      """;

  /** A point, in degrees. */
  public record Location(double lat, double lon) {}

  /** Returns the document id of listing number {@code listingNumber}. */
  public static String formatId(long listingNumber) {
    return "L" + listingNumber;
  }

  /** Returns the terms of the title, which consists of lower-case words and single spaces. */
  public List<String> splitTitle() {
    return List.of(title.split(" ", -1));
  }

  Listing withEditableFields(String newTitle, String newStatus, long newPrice) {
    return new Listing(
        newTitle,
        description,
        category,
        brand,
        condition,
        newStatus,
        sellerId,
        newPrice,
        location,
        createdAt);
  }
}
