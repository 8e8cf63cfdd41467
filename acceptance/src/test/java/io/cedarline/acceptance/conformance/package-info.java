/** Runs the YAML REST tests of an OpenSearch checkout, and classifies each case that fails. */
package io.cedarline.acceptance.conformance;
