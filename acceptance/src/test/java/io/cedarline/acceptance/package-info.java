/** Tests of real processes through the HTTP API and the command line. */
package io.cedarline.acceptance;
