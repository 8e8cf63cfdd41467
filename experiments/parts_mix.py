#!/usr/bin/env python3
"""The searches of a B2B marketplace for industrial parts, on a `storefront` index.

See mix_harness.py. The weights are estimates, not measured traffic.
"""

import sys
from typing import Any

from mix_harness import (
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

ROW_FIELDS = ["title", "brand", "price", "shop.sku", "shop.in_stock", "seller_id"]
FACET_FIELDS = [
    "brand",
    "attributes.size",
    "attributes.color",
    "attributes.tags",
    "condition",
]
TEXT_FIELDS = ["title^4", "description"]


def draw_shop_values(parameters: Parameters, field: str, draw_count: int) -> list[Any]:
    """Returns the distinct values of `shop.{field}` in `draw_count` random listings."""
    return sorted(
        {
            parameters.draw_document()["_source"]["shop"][field]
            for _ in range(draw_count)
        }
    )


def draw_contract_filters(parameters: Parameters) -> list[Json]:
    """A third of the buyers see only the suppliers that their company has approved."""
    supplier_count = parameters.draw_weighted({0: 67, 40: 23, 400: 10})
    if supplier_count == 0:
        return [IS_ACTIVE]
    suppliers = draw_shop_values(parameters, "seller_id", supplier_count)
    return [IS_ACTIVE, {"terms": {"shop.seller_id": suppliers}}]


def build_text_clause(text: str) -> Json:
    options = {"type": "most_fields", "minimum_should_match": "2<75%"}
    return {"multi_match": {"query": text, "fields": TEXT_FIELDS, **options}}


def build_keyword_search(parameters: Parameters) -> Json:
    """The result page: text, an exact brand or a part number, with stock and sales as boosts."""
    text = parameters.draw_text()
    alternatives = [
        build_text_clause(text),
        {"term": {"brand": {"value": text, "boost": 5}}},
        {"term": {"shop.sku": {"value": text, "boost": 20}}},
    ]
    query = {
        "must": {"dis_max": {"queries": alternatives, "tie_breaker": 0.1}},
        "should": {"constant_score": {"filter": IS_IN_STOCK, "boost": 2}},
        "filter": draw_contract_filters(parameters),
    }
    sales = {"field": "shop.sales_count", "modifier": "log2p", "missing": 0}
    return {
        "query": {
            "function_score": {"query": {"bool": query}, "field_value_factor": sales}
        },
        "highlight": {"fields": {"title": {"number_of_fragments": 0}}},
        "_source": ROW_FIELDS,
        **parameters.draw_page(25),
    }


def build_instant_search(parameters: Parameters) -> Json:
    """The dropdown under the search box: products, categories and brands for each keystroke."""
    text = {
        "query": parameters.draw_partial_text(),
        "type": "bool_prefix",
        "operator": "and",
    }
    clause = {"multi_match": {**text, "fields": TEXT_FIELDS}}
    return {
        "query": {"bool": {"must": clause, "filter": IS_ACTIVE}},
        "aggs": build_terms_aggregations(["category", "brand"], 4),
        "highlight": {"fields": {"title": {"number_of_fragments": 0}}},
        "_source": ["title", "price", "shop.sku"],
        "size": 6,
    }


def build_part_number_search(parameters: Parameters) -> Json:
    """A whole or partial part number, in any letter case."""
    sku = parameters.listing["shop"]["sku"]
    text = sku[: parameters.random.randint(3, len(sku))].upper()
    alternatives = [
        {"term": {"shop.sku": {"value": text, "case_insensitive": True, "boost": 10}}},
        {"prefix": {"shop.sku": {"value": text, "case_insensitive": True}}},
    ]
    return {
        "query": {
            "bool": {
                "should": alternatives,
                "minimum_should_match": 1,
                "filter": IS_ACTIVE,
            }
        },
        "sort": ["_score", BY_SKU],
        "_source": ROW_FIELDS,
        "size": 10,
    }


def build_bill_of_materials(parameters: Parameters) -> Json:
    """Resolves an uploaded list of part numbers."""
    skus = draw_shop_values(
        parameters, "sku", parameters.draw_weighted({5: 55, 25: 35, 150: 10})
    )
    return {
        "query": {"bool": {"filter": {"terms": {"shop.sku": skus}}}},
        "sort": [BY_SKU],
        "_source": [*ROW_FIELDS, "status"],
        "size": len(skus),
    }


def build_parametric_table(parameters: Parameters) -> Json:
    """A category's table. Each facet is counted under the selections of the other facets."""
    selections = parameters.draw_facet_filters(
        FACET_FIELDS, {0: 35, 1: 30, 2: 22, 3: 13}
    )
    facets = {
        field: {
            "filter": {
                "bool": {
                    "filter": [selections[key] for key in selections if key != field]
                }
            },
            "aggs": build_terms_aggregations([field], 50),
        }
        for field in FACET_FIELDS
    }
    filters = [
        *draw_contract_filters(parameters),
        parameters.draw_category_filter(0.15),
    ]
    column = parameters.random.choice(
        [BY_SALES, BY_SALES, {"price": "asc"}, {"brand": "asc"}]
    )
    return {
        "query": {"bool": {"filter": filters}},
        "post_filter": {"bool": {"filter": list(selections.values())}},
        "aggs": {**facets, "price": {"stats": {"field": "price"}}},
        "sort": [column, BY_SKU],
        "track_total_hits": True,
        "_source": ROW_FIELDS,
        **parameters.draw_page(25),
    }


def build_category_overview(parameters: Parameters) -> Json:
    """The page after a broad search: the number of matches in each department and category."""
    departments = {
        "terms": {"field": "attributes.department", "size": 30},
        "aggs": build_terms_aggregations(["category"], 20),
    }
    clause = build_text_clause(parameters.draw_text())
    return {
        "query": {
            "bool": {"must": clause, "filter": draw_contract_filters(parameters)}
        },
        "aggs": {"departments": departments},
        "track_total_hits": True,
        "size": 0,
    }


def build_search_within_results(parameters: Parameters) -> Json:
    """Operators that buyers type into a category's filter box."""
    words = parameters.listing["description"].split()
    word, other_word = parameters.random.choices(words, k=2)
    text = parameters.random.choice(
        [
            word,
            word,
            f"{word[:4]}*",
            f'"{" ".join(words[:2])}"',
            f"{words[0]} -{other_word}",
        ]
    )
    clause = {"query": text, "fields": TEXT_FIELDS, "default_operator": "and"}
    filters = [IS_ACTIVE, parameters.draw_category_filter(0.3)]
    return {
        "query": {"bool": {"must": {"simple_query_string": clause}, "filter": filters}},
        "sort": [{"shop.in_stock": "desc"}, "_score", BY_SKU],
        "_source": ROW_FIELDS,
        "size": 25,
    }


def build_spelling_fallback(parameters: Parameters) -> Json:
    """The second attempt after a search without results."""
    text = {
        "query": parameters.draw_misspelled_text(),
        "fields": TEXT_FIELDS,
        "operator": "and",
    }
    clause = {"multi_match": {**text, "fuzziness": "AUTO", "prefix_length": 1}}
    return {
        "query": {
            "bool": {"must": clause, "filter": draw_contract_filters(parameters)}
        },
        "_source": ROW_FIELDS,
        "size": 25,
    }


def build_substitutes(parameters: Parameters) -> Json:
    """Parts of other brands with the same specification, ranked by closeness in price."""
    listing = parameters.listing
    attributes = listing["attributes"]
    properties = [{"term": {"attributes.tags": tag}} for tag in attributes["tags"]]
    properties += [
        {"term": {f"attributes.{key}": attributes[key]}} for key in ("size", "color")
    ]
    query = {
        "filter": [IS_ACTIVE, IS_IN_STOCK, {"term": {"category": listing["category"]}}],
        "must_not": {"term": {"brand": listing["brand"]}},
        "should": properties,
        "minimum_should_match": "50%",
    }
    price = {"origin": listing["price"], "scale": max(100, listing["price"] // 2)}
    return {
        "query": {
            "function_score": {"query": {"bool": query}, "gauss": {"price": price}}
        },
        "track_total_hits": False,
        "_source": ROW_FIELDS,
        "size": 8,
    }


def build_supplier_offers(parameters: Parameters) -> Json:
    """The cheapest offer of each supplier for one product."""
    product_name = " ".join(parameters.listing["title"].split()[:2])
    return {
        "query": {
            "bool": {"filter": [IS_ACTIVE, {"match_phrase": {"title": product_name}}]}
        },
        "collapse": {"field": "seller_id"},
        "aggs": {"lowest_price": {"min": {"field": "price"}}},
        "sort": [{"price": "asc"}, BY_SKU],
        "_source": [*ROW_FIELDS, "attributes.seller_rating"],
        "size": 10,
    }


def build_brand_groups(parameters: Parameters) -> Json:
    """Results grouped by manufacturer, with each one's best sellers."""
    clause = {"match": {"title": {"query": parameters.draw_text(), "operator": "and"}}}
    group = {
        "name": "best",
        "size": 3,
        "sort": [BY_SALES, BY_SKU],
        "_source": ROW_FIELDS,
    }
    return {
        "query": {"bool": {"must": clause, "filter": IS_ACTIVE}},
        "collapse": {"field": "brand", "inner_hits": group},
        "_source": ["brand"],
        "size": 8,
    }


def build_manufacturer_page(parameters: Parameters) -> Json:
    """A brand's categories, each with its price range and best seller."""
    best_seller = {"size": 1, "sort": [BY_SALES, BY_SKU], "_source": ["title"]}
    categories = {
        "terms": {"field": "category", "size": 12, "order": {"_key": "asc"}},
        "aggs": {
            "price": {"stats": {"field": "price"}},
            "best": {"top_hits": best_seller},
        },
    }
    return {
        "query": {
            "bool": {
                "filter": [IS_ACTIVE, {"term": {"brand": parameters.listing["brand"]}}]
            }
        },
        "aggs": {"categories": categories},
        "size": 0,
    }


def build_same_day_stock(parameters: Parameters) -> Json:
    """Stock near a building site, nearest first."""
    origin = parameters.draw_origin()
    distance = f"{parameters.draw_weighted({30: 50, 80: 35, 200: 15})}km"
    filters = [
        IS_ACTIVE,
        IS_IN_STOCK,
        parameters.draw_category_filter(0.5),
        {"geo_distance": {"distance": distance, "location": origin}},
    ]
    return {
        "query": {"bool": {"filter": filters}},
        "sort": [{"_geo_distance": {"location": origin, "unit": "km"}}, BY_SKU],
        "_source": ROW_FIELDS,
        "size": 20,
    }


def build_reorder_search(parameters: Parameters) -> Json:
    """Typing in the list of what the company has bought before."""
    order_count = parameters.draw_weighted({30: 50, 200: 38, 800: 12})
    ids = {parameters.draw_document()["_id"] for _ in range(order_count)} | {
        parameters.listing_id
    }
    clause = {"match_phrase_prefix": {"title": parameters.draw_partial_text()}}
    return {
        "query": {"bool": {"must": clause, "filter": {"ids": {"values": sorted(ids)}}}},
        "_source": ROW_FIELDS,
        "size": 20,
    }


def build_catalog_export(parameters: Parameters) -> Json:
    """One page of a catalog that a procurement system copies in the order of part numbers."""
    filters = [*draw_contract_filters(parameters), parameters.draw_category_filter(0.8)]
    return {
        "query": {"bool": {"filter": filters}},
        "sort": [BY_SKU],
        "search_after": [parameters.listing["shop"]["sku"]],
        "track_total_hits": False,
        "_source": ROW_FIELDS,
        "size": 200,
    }


REQUEST_KINDS = [
    RequestKind("keyword_search", 14, build_keyword_search),
    RequestKind("instant_search", 17, build_instant_search),
    RequestKind("part_number", 13, build_part_number_search),
    RequestKind("bill_of_materials", 4, build_bill_of_materials),
    RequestKind("parametric_table", 14, build_parametric_table),
    RequestKind("category_overview", 5, build_category_overview),
    RequestKind("within_results", 4, build_search_within_results),
    RequestKind("spelling_fallback", 3, build_spelling_fallback),
    RequestKind("substitutes", 8, build_substitutes),
    RequestKind("supplier_offers", 8, build_supplier_offers),
    RequestKind("brand_groups", 2, build_brand_groups),
    RequestKind("manufacturer_page", 2, build_manufacturer_page),
    RequestKind("same_day_stock", 3, build_same_day_stock),
    RequestKind("reorder_search", 2, build_reorder_search),
    RequestKind("catalog_export", 1, build_catalog_export),
]

if __name__ == "__main__":
    sys.exit(run_command(REQUEST_KINDS))
