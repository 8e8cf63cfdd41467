package io.cedarline.server.monitoring;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cedarline.common.error.CedarlineException;
import io.cedarline.common.error.ErrorType;
import io.cedarline.common.json.Json;
import io.cedarline.common.text.TextTable;
import io.cedarline.http.QueryParameters;
import io.cedarline.http.RestResponse;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The columns of a {@code _cat} response with rows of type {@code R}. Read-only once built. */
final class CatTable<R> {
  static final List<String> PARAMETERS = List.of("format", "v", "h", "s");

  private final Map<String, Function<R, @Nullable Object>> columns = new LinkedHashMap<>();
  private final Map<String, String> namesByShortName = new HashMap<>();

  CatTable<R> addColumn(String name, Function<R, @Nullable Object> getter, String... shortNames) {
    for (String shortName : shortNames) {
      namesByShortName.put(shortName, name);
    }
    columns.put(name, getter);
    return this;
  }

  RestResponse render(List<R> rows, QueryParameters parameters) {
    List<String> names =
        parameters.contains("h") ? parameters.getList("h") : List.copyOf(columns.keySet());
    List<Function<R, @Nullable Object>> getters = names.stream().map(this::getColumn).toList();
    List<R> sortedRows = new ArrayList<>(rows);
    for (String key : parameters.getList("s").reversed()) {
      sortedRows.sort(parseSortKey(key));
    }
    if (parameters.getChoice("format", "text", "json").equals("json")) {
      ArrayNode body = Json.MAPPER.createArrayNode();
      for (R row : sortedRows) {
        ObjectNode object = body.addObject();
        names.forEach(name -> object.put(name, Objects.toString(getColumn(name).apply(row), null)));
      }
      return RestResponse.ofJson(200, body);
    }
    List<List<String>> lines = new ArrayList<>();
    if (parameters.getBoolean("v", false)) {
      lines.add(names);
    }
    for (R row : sortedRows) {
      lines.add(getters.stream().map(getter -> Objects.toString(getter.apply(row), "")).toList());
    }
    return RestResponse.ofText(200, TextTable.format(lines));
  }

  private Function<R, @Nullable Object> getColumn(String name) {
    Function<R, @Nullable Object> getter = columns.get(namesByShortName.getOrDefault(name, name));
    if (getter == null) {
      throw new CedarlineException(
          ErrorType.ILLEGAL_ARGUMENT,
          "unknown column [" + name + "], expected one of " + columns.keySet());
    }
    return getter;
  }

  private Comparator<R> parseSortKey(String key) {
    Function<R, @Nullable Object> getter = getColumn(key.replaceFirst(":(asc|desc)$", ""));
    Comparator<R> ascending = (left, right) -> compare(getter.apply(left), getter.apply(right));
    return key.endsWith(":desc") ? ascending.reversed() : ascending;
  }

  private static int compare(@Nullable Object left, @Nullable Object right) {
    if (left instanceof Number leftNumber && right instanceof Number rightNumber) {
      return Long.compare(leftNumber.longValue(), rightNumber.longValue());
    }
    return Objects.toString(left, "").compareTo(Objects.toString(right, ""));
  }
}
