/** Sends the same random requests to Cedarline and to OpenSearch, and compares the responses. */
package io.cedarline.acceptance.differential;
