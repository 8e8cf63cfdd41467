#!/usr/bin/env python3
"""The searches of an online supermarket, on a `storefront` index. See mix_harness.py.

The weights are estimates, not measured traffic. Tags stand for dietary labels and allergens.
"""

import sys

from mix_harness import (
    BY_NEWEST,
    BY_SALES,
    BY_SKU,
    IS_ACTIVE,
    IS_IN_STOCK,
    Json,
    Parameters,
    RequestKind,
    build_terms_aggregations,
    run_command,
)

TILE_FIELDS = ["title", "brand", "price", "attributes.size", "shop.*"]
FACET_FIELDS = ["category", "brand", "attributes.tags"]
IS_ON_OFFER: Json = {"term": {"shop.promoted": True}}
POPULARITY: Json = {
    "field_value_factor": {
        "field": "shop.sales_count",
        "modifier": "ln2p",
        "missing": 0,
    }
}


def draw_ids(parameters: Parameters, weights_by_count: dict[int, int]) -> Json:
    """Returns an `ids` query for a basket or a purchase history."""
    id_count = parameters.draw_weighted(weights_by_count)
    ids = {parameters.draw_document()["_id"] for _ in range(id_count)}
    return {"ids": {"values": sorted(ids | {parameters.listing_id})}}


def draw_profile_filters(parameters: Parameters) -> list[Json]:
    """One shopper in eight hides the products that contain an allergen."""
    if not parameters.draw_boolean(0.125):
        return [IS_ACTIVE]
    allergens = parameters.draw_document()["_source"]["attributes"]["tags"][:2]
    return [
        IS_ACTIVE,
        {"bool": {"must_not": {"terms": {"attributes.tags": allergens}}}},
    ]


def build_text_clause(text: str) -> Json:
    fields = ["title^5", "description"]
    options = {"type": "cross_fields", "operator": "and"}
    return {"multi_match": {"query": text, "fields": fields, **options}}


def build_ranked_query(parameters: Parameters, clauses: Json) -> Json:
    """Ranks by sales, offers and stock and, for a signed-in shopper, by earlier purchases."""
    functions = [
        POPULARITY,
        {"filter": IS_ON_OFFER, "weight": 1.3},
        {"filter": IS_IN_STOCK, "weight": 4},
    ]
    if parameters.draw_boolean(0.6):
        purchases = draw_ids(parameters, {20: 40, 80: 40, 250: 20})
        functions.append({"filter": purchases, "weight": 3})
    return {"function_score": {"query": {"bool": clauses}, "functions": functions}}


def build_product_search(parameters: Parameters) -> Json:
    """The result page, with its facets."""
    text = parameters.draw_text()
    clauses = {
        "must": build_text_clause(text),
        "should": {"match_phrase": {"title": {"query": text, "boost": 2}}},
        "filter": draw_profile_filters(parameters),
    }
    return {
        "query": build_ranked_query(parameters, clauses),
        "aggs": {
            **build_terms_aggregations(FACET_FIELDS, 15),
            "offers": {"filter": IS_ON_OFFER},
        },
        "_source": TILE_FIELDS,
        **parameters.draw_page(30),
    }


def build_refined_search(parameters: Parameters) -> Json:
    """The result page after the shopper selects facets and sorts by price."""
    selections = parameters.draw_facet_filters(FACET_FIELDS, {1: 70, 2: 30})
    clauses = {
        "must": build_text_clause(parameters.draw_text()),
        "filter": draw_profile_filters(parameters),
    }
    return {
        "query": {"bool": clauses},
        "post_filter": {"bool": {"filter": list(selections.values())}},
        "aggs": build_terms_aggregations(FACET_FIELDS, 15),
        "sort": [{"price": "asc"}, BY_SKU],
        "_source": TILE_FIELDS,
        "size": 30,
    }


def build_search_dropdown(parameters: Parameters) -> Json:
    """Products that can be added to the basket from the search box, for each keystroke."""
    text = {"query": parameters.draw_partial_text(), "operator": "and"}
    clauses = {
        "must": {"match_bool_prefix": {"title": text}},
        "filter": [IS_ACTIVE, IS_IN_STOCK],
    }
    return {
        "query": {"function_score": {"query": {"bool": clauses}, **POPULARITY}},
        "highlight": {"fields": {"title": {}}},
        "track_total_hits": False,
        "_source": ["title", "price"],
        "size": 6,
    }


def build_misspelled_search(parameters: Parameters) -> Json:
    """The second attempt after a search without results."""
    text = {
        "query": parameters.draw_misspelled_text(),
        "fuzziness": "AUTO",
        "operator": "and",
    }
    clauses = {
        "must": {"match": {"title": text}},
        "filter": draw_profile_filters(parameters),
    }
    return {
        "query": build_ranked_query(parameters, clauses),
        "_source": TILE_FIELDS,
        "size": 30,
    }


def build_shopping_list_line(parameters: Parameters) -> Json:
    """The best products for one line of a pasted shopping list or of a recipe."""
    text = {"query": parameters.draw_text(), "minimum_should_match": "2<-1"}
    clauses = {
        "must": {"match": {"title": text}},
        "filter": [*draw_profile_filters(parameters), IS_IN_STOCK],
    }
    return {
        "query": build_ranked_query(parameters, clauses),
        "track_total_hits": False,
        "_source": TILE_FIELDS,
        "size": 5,
    }


def build_sponsored_products(parameters: Parameters) -> Json:
    """The advertisements above a result page, at most one for each brand."""
    clauses = {
        "must": {"match": {"title": parameters.draw_text()}},
        "filter": [IS_ACTIVE, IS_IN_STOCK, IS_ON_OFFER],
    }
    bid = {"field": "shop.quality", "missing": 1}
    return {
        "query": {"function_score": {"query": {"bool": clauses}, "field_value_factor": bid}},
        "collapse": {"field": "brand"},
        "track_total_hits": False,
        "_source": TILE_FIELDS,
        "size": 3,
    }


def build_category_page(parameters: Parameters) -> Json:
    """A category's best sellers, with sold-out products last."""
    filters = [*draw_profile_filters(parameters), parameters.draw_category_filter(0.25)]
    filters += parameters.draw_facet_filters(FACET_FIELDS[1:], {0: 75, 1: 20, 2: 5}).values()
    price_ranges = [{"to": 500}, {"from": 500, "to": 2000}, {"from": 2000}]
    return {
        "query": {"bool": {"filter": filters}},
        "aggs": {
            **build_terms_aggregations(FACET_FIELDS, 15),
            "price": {"range": {"field": "price", "ranges": price_ranges}},
        },
        "sort": [{"shop.in_stock": "desc"}, BY_SALES, BY_SKU],
        "track_total_hits": True,
        "_source": TILE_FIELDS,
        **parameters.draw_page(30),
    }


def build_department_page(parameters: Parameters) -> Json:
    """One row of best sellers for each of a department's largest categories."""
    best_sellers = {"size": 4, "sort": [BY_SALES, BY_SKU], "_source": TILE_FIELDS}
    filters = [IS_ACTIVE, IS_IN_STOCK, parameters.draw_category_filter(1)]
    rows = {
        "terms": {"field": "category", "size": 6},
        "aggs": {"products": {"top_hits": best_sellers}},
    }
    return {"query": {"bool": {"filter": filters}}, "aggs": {"rows": rows}, "size": 0}


def build_offers_page(parameters: Parameters) -> Json:
    """This week's offers, in the whole shop or in one department."""
    filters = [*draw_profile_filters(parameters), IS_IN_STOCK, IS_ON_OFFER]
    if parameters.draw_boolean(0.6):
        filters.append(parameters.draw_category_filter(1))
    return {
        "query": {"bool": {"filter": filters}},
        "aggs": build_terms_aggregations(["attributes.department", "brand"], 20),
        "sort": [BY_SALES, BY_SKU],
        "_source": TILE_FIELDS,
        **parameters.draw_page(30),
    }


def build_favorites_page(parameters: Parameters) -> Json:
    """The products that the shopper has bought before, ordered by category."""
    purchases = draw_ids(parameters, {20: 40, 80: 40, 250: 20})
    return {
        "query": {"bool": {"filter": [IS_ACTIVE, purchases]}},
        "aggs": {
            **build_terms_aggregations(["attributes.department"], 30),
            "offers": {"filter": IS_ON_OFFER},
        },
        "sort": [{"category": "asc"}, BY_SKU],
        "_source": TILE_FIELDS,
        "size": 48,
    }


def build_basket_check(parameters: Parameters) -> Json:
    """The current price and stock of every product in the basket."""
    basket = draw_ids(parameters, {4: 35, 20: 40, 55: 25})
    return {
        "query": {"bool": {"filter": basket}},
        "sort": [BY_SKU],
        "_source": ["price", "status", "shop.in_stock", "shop.promoted"],
        "size": len(basket["ids"]["values"]),
    }


def build_replacements(parameters: Parameters) -> Json:
    """Products with a similar name and price, for a product page or a sold-out basket line."""
    listing = parameters.listing
    clauses = {
        "should": [
            {"match": {"title": listing["title"]}},
            {"term": {"brand": {"value": listing["brand"], "boost": 2}}},
            {"term": {"attributes.size": listing["attributes"]["size"]}},
        ],
        "filter": [
            *draw_profile_filters(parameters),
            IS_IN_STOCK,
            parameters.draw_category_filter(0),
            parameters.draw_price_filter(),
        ],
        "must_not": {"ids": {"values": [parameters.listing_id]}},
    }
    return {
        "query": {"bool": clauses},
        "track_total_hits": False,
        "_source": TILE_FIELDS,
        "size": 8,
    }


def build_checkout_offers(parameters: Parameters) -> Json:
    """Cheap offers from the basket's categories that are not yet in it, one for each category."""
    basket = [parameters.draw_document() for _ in range(20)]
    categories = sorted({document["_source"]["category"] for document in basket})
    clauses = {
        "filter": [
            IS_ACTIVE,
            IS_IN_STOCK,
            IS_ON_OFFER,
            {"terms": {"category": categories}},
            {"range": {"price": {"lte": 2000}}},
        ],
        "must_not": {"ids": {"values": [document["_id"] for document in basket]}},
    }
    return {
        "query": {"bool": clauses},
        "collapse": {"field": "category"},
        "sort": [BY_SALES, BY_SKU],
        "track_total_hits": False,
        "_source": TILE_FIELDS,
        "size": 10,
    }


def build_new_products(parameters: Parameters) -> Json:
    """The carousel of a department's new products."""
    filters = [
        *draw_profile_filters(parameters),
        IS_IN_STOCK,
        parameters.draw_category_filter(1),
        parameters.draw_age_filter({7: 40, 28: 60}),
    ]
    return {
        "query": {"bool": {"filter": filters}},
        "sort": [BY_NEWEST, BY_SKU],
        "track_total_hits": False,
        "_source": TILE_FIELDS,
        "size": 12,
    }


def build_barcode_lookup(parameters: Parameters) -> Json:
    """The product whose barcode the shopper has scanned."""
    barcode = {"term": {"shop.sku": parameters.listing["shop"]["sku"]}}
    return {"query": {"bool": {"filter": [IS_ACTIVE, barcode]}}, "size": 1}


REQUEST_KINDS = [
    RequestKind("product_search", 16, build_product_search),
    RequestKind("refined_search", 4, build_refined_search),
    RequestKind("search_dropdown", 22, build_search_dropdown),
    RequestKind("misspelled_search", 2, build_misspelled_search),
    RequestKind("shopping_list", 6, build_shopping_list_line),
    RequestKind("sponsored", 10, build_sponsored_products),
    RequestKind("category_page", 11, build_category_page),
    RequestKind("department_page", 2, build_department_page),
    RequestKind("offers_page", 4, build_offers_page),
    RequestKind("favorites_page", 5, build_favorites_page),
    RequestKind("basket_check", 8, build_basket_check),
    RequestKind("replacements", 6, build_replacements),
    RequestKind("checkout_offers", 1, build_checkout_offers),
    RequestKind("new_products", 2, build_new_products),
    RequestKind("barcode_lookup", 1, build_barcode_lookup),
]

if __name__ == "__main__":
    sys.exit(run_command(REQUEST_KINDS))
