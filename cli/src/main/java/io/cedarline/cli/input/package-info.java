/**
 * Reads users' CSV and NDJSON files as rows to load. A first pass finds what makes the whole file
 * unreadable or ambiguous, before anything is written. A defect of one row rejects only that row.
 */
package io.cedarline.cli.input;
