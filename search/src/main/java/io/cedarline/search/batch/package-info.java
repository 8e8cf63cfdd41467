/**
 * Evaluates Lucene queries over resident data, a batch of documents at a time. Filters and scorers
 * are stateless between batches, so a top-k search can visit the most promising documents of all
 * segments first. Results equal those of Lucene's exhaustive evaluation, but for one case of
 * rounding that journal/batch-engine.md describes.
 *
 * <p>The searching thread owns every mutable object of this package.
 */
package io.cedarline.search.batch;
