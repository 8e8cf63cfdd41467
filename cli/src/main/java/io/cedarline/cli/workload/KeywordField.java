package io.cedarline.cli.workload;

import java.util.List;

/** The keyword fields of a listing. */
public enum KeywordField {
  STATUS("status"),
  CATEGORY("category"),
  BRAND("brand"),
  CONDITION("condition"),
  SELLER_ID("seller_id"),
  DEPARTMENT("attributes.department"),
  COLOR("attributes.color"),
  SIZE("attributes.size"),
  TAGS("attributes.tags");

  private final String path;

  KeywordField(String path) {
    this.path = path;
  }

  String getPath() {
    return path;
  }

  public List<String> getValues(Listing listing) {
    return switch (this) {
      case STATUS -> List.of(listing.status());
      case CATEGORY -> List.of(listing.category());
      case BRAND -> List.of(listing.brand());
      case CONDITION -> List.of(listing.condition());
      case SELLER_ID -> List.of(listing.sellerId());
      case DEPARTMENT -> List.of(listing.requireAttributes().department());
      case COLOR -> List.of(listing.requireAttributes().color());
      case SIZE -> List.of(listing.requireAttributes().size());
      case TAGS -> listing.requireAttributes().tags();
    };
  }
}
