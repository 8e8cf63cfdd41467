package io.cedarline.server.document;

import static io.cedarline.http.Method.GET;
import static io.cedarline.http.Method.POST;

import com.fasterxml.jackson.databind.JsonNode;
import io.cedarline.cluster.document.DocumentCoordinator;
import io.cedarline.cluster.document.GetItem;
import io.cedarline.cluster.document.GetResult;
import io.cedarline.common.error.CedarlineException;
import io.cedarline.common.error.ErrorType;
import io.cedarline.common.index.Limits;
import io.cedarline.common.security.Role;
import io.cedarline.http.Method;
import io.cedarline.http.RestRequest;
import io.cedarline.http.RestResponse;
import io.cedarline.http.Route;
import io.cedarline.http.Router;
import io.cedarline.search.fetch.SourceFilter;
import io.cedarline.search.parse.JsonOptions;
import io.cedarline.shard.Document;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Get, exists, {@code _source} and {@code _mget}. */
public final class GetRoutes {
  private final DocumentCoordinator documents;

  private record FilteredItem(GetItem item, SourceFilter filter) {}

  public GetRoutes(DocumentCoordinator documents) {
    this.documents = documents;
  }

  public void register(Router router) {
    router.add(
        startRoute(GET)
            .at("/{index}/_doc/{id}")
            .withParameters(ConditionFields.VERSION_NAMES)
            .handledBy(this::getDocument));
    router.add(
        startRoute(GET)
            .at("/{index}/_source/{id}")
            .withParameters(ConditionFields.VERSION_NAMES)
            .handledBy(this::getSource));
    router.add(
        startRoute(GET, POST).at("/_mget", "/{index}/_mget").withBody().handledBy(this::getMany));
  }

  /** A linearizable read satisfies every value of {@code realtime} and {@code preference}. */
  private static Route.Builder startRoute(Method... methods) {
    return Route.of(Role.READ, methods)
        .withParameters("timeout", "realtime", "preference")
        .withParameters(DocumentParameters.SOURCE);
  }

  private static SourceFilter parseFilter(RestRequest request) {
    return DocumentParameters.parseSourceFilter(request.getParameters(), SourceFilter.ALL);
  }

  private CompletableFuture<RestResponse> getDocument(RestRequest request) {
    SourceFilter filter = parseFilter(request);
    return readOne(
        request,
        result ->
            RestResponse.generateJson(
                result.document() == null ? 404 : 200,
                json -> {
                  json.writeStartObject();
                  DocumentJson.writeResult(json, result, filter);
                  json.writeEndObject();
                }));
  }

  private CompletableFuture<RestResponse> getSource(RestRequest request) {
    SourceFilter filter = parseFilter(request);
    if (!filter.enabled()) {
      throw WriteAction.createValidationError("fetching source can not be disabled");
    }
    return readOne(
        request,
        result -> {
          Document document = result.document();
          if (document == null) {
            throw new CedarlineException(
                ErrorType.RESOURCE_NOT_FOUND,
                "Document not found [" + result.indexName() + "]/[" + result.documentId() + "]");
          }
          return RestResponse.ofJsonBytes(
              200, Objects.requireNonNull(filter.apply(document.source())));
        });
  }

  private CompletableFuture<RestResponse> readOne(
      RestRequest request, Function<GetResult, RestResponse> renderer) {
    GetItem item = new GetItem(request.getPathParameter("index"), request.getPathParameter("id"));
    Long requiredVersion = ConditionFields.readRequiredVersion(request.getParameters()::findString);
    return readAll(
        request,
        List.of(item),
        results -> {
          CedarlineException failure = results.getFirst().failure();
          if (failure != null) {
            throw failure;
          }
          checkVersion(results.getFirst(), requiredVersion);
          return renderer.apply(results.getFirst());
        });
  }

  private static void checkVersion(GetResult result, @Nullable Long requiredVersion) {
    Document document = result.document();
    if (document != null && requiredVersion != null && document.version() != requiredVersion) {
      throw new CedarlineException(
          ErrorType.VERSION_CONFLICT,
          "[%s]: version conflict, current version [%d] is different than the one provided [%d]"
              .formatted(result.documentId(), document.version(), requiredVersion));
    }
  }

  private CompletableFuture<RestResponse> readAll(
      RestRequest request, List<GetItem> items, Function<List<GetResult>, RestResponse> renderer) {
    request.getParameters().getBoolean("realtime", true);
    return documents
        .getDocuments(
            items,
            DocumentParameters.parseTimeout(request.getParameters()),
            request.openReadReservation())
        .thenApplyAsync(renderer, request.getExecutor());
  }

  private CompletableFuture<RestResponse> getMany(RestRequest request) {
    List<FilteredItem> items = parseItems(request);
    return readAll(
        request,
        items.stream().map(FilteredItem::item).toList(),
        results ->
            RestResponse.generateJson(
                200,
                json -> {
                  json.writeStartObject();
                  json.writeArrayFieldStart("docs");
                  for (int i = 0; i < items.size(); i++) {
                    json.writeStartObject();
                    DocumentJson.writeResult(json, results.get(i), items.get(i).filter());
                    json.writeEndObject();
                  }
                  json.writeEndArray();
                  json.writeEndObject();
                }));
  }

  private static List<FilteredItem> parseItems(RestRequest request) {
    String index = request.findPathParameter("index");
    SourceFilter filter = parseFilter(request);
    JsonOptions body = new JsonOptions("mget", request.parseJsonBody());
    List<FilteredItem> items =
        new ArrayList<>(body.getList("docs", item -> parseItem(item, index, filter)));
    items.addAll(
        body.getList("ids", id -> createItem(index, ItemFields.parseName("ids", id), filter)));
    body.rejectUnreadKeys();
    if (items.isEmpty()) {
      throw WriteAction.createValidationError("no documents to get");
    }
    if (items.size() > Limits.MAX_MULTI_GET_ITEMS) {
      throw WriteAction.createValidationError(
          "at most " + Limits.MAX_MULTI_GET_ITEMS + " documents can be read at once");
    }
    return items;
  }

  private static FilteredItem parseItem(
      JsonNode item, @Nullable String defaultIndex, SourceFilter defaultFilter) {
    JsonOptions options = new JsonOptions("an element of [docs]", item);
    String index = ItemFields.findName(options, "_index");
    String documentId = ItemFields.findName(options, "_id");
    SourceFilter filter =
        Objects.requireNonNullElse(options.find("_source", SourceFilter::parse), defaultFilter);
    options.rejectUnreadKeys();
    return createItem(index == null ? defaultIndex : index, documentId, filter);
  }

  private static FilteredItem createItem(
      @Nullable String index, @Nullable String documentId, SourceFilter filter) {
    if (index == null || documentId == null) {
      throw WriteAction.createValidationError((index == null ? "index" : "id") + " is missing");
    }
    return new FilteredItem(new GetItem(index, documentId), filter);
  }
}
