package io.cedarline.cli.workload;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.PropertyNamingStrategies.SnakeCaseStrategy;
import com.fasterxml.jackson.databind.annotation.JsonNaming;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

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
    long createdAt,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Attributes attributes) {
  public static final String ACTIVE = "active";
  public static final String SOLD = "sold";

  /** The index mappings of the marketplace profile. */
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

  /** The further fields of the browse profile. {@code sellerRating} is in tenths of a star. */
  @JsonNaming(SnakeCaseStrategy.class)
  public record Attributes(
      String department, String color, String size, List<String> tags, int sellerRating) {}

  Attributes requireAttributes() {
    return Objects.requireNonNull(attributes, "the listing has no attributes");
  }

  Listing withContent(
      String newTitle,
      String newDescription,
      Location newLocation,
      @Nullable Attributes newAttributes) {
    return new Listing(
        newTitle,
        newDescription,
        category,
        brand,
        condition,
        status,
        sellerId,
        price,
        newLocation,
        createdAt,
        newAttributes);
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
        createdAt,
        attributes);
  }
}
